/* The loops of _clipped_sums.c. See _variants.h.
 *
 * A *step* is two vectors of images. With packed votes the first has the even images and the second
 * the odd ones, and every array of a block has that *lane order*. */
#include "_byte_vectors.h"

#define STEP_IMAGE_COUNT (2 * VECTOR_SIZE)

/* Adds the step at image `first` of a group's rows, whose totals stay in registers as bytes. */
INLINE void VARIANT(add_step)(Block *restrict block, const Group *restrict group, Py_ssize_t offset,
                              Py_ssize_t first, int is_packed, int window_count) {
    Bytes lower[MAX_WINDOW_COUNT][2], upper[MAX_WINDOW_COUNT][2], sums[MAX_WINDOW_COUNT][2];
    Bytes abstentions[2] = {0}, not_below[2] = {0}, not_above[2] = {0};
    for (int half = 0; half < 2; half++) {
        for (int window = 0; window < window_count; window++) {
            lower[window][half] = load_bytes(block->lower[window] + first + half * VECTOR_SIZE);
            upper[window][half] = load_bytes(block->upper[window] + first + half * VECTOR_SIZE);
            sums[window][half] = (Bytes){0};
        }
    }
    for (int row = 0; row < group->row_count; row++) {
        const uint8_t *codes = group->codes[row] + offset, *table = group->tables[row];
        /* Rows are far apart and in no order, so the hardware cannot predict the next group. */
        __builtin_prefetch(group->next_codes[row] + offset, 0, 2);
        if (!is_packed) __builtin_prefetch(group->next_codes[row] + offset + VECTOR_SIZE, 0, 2);
        for (int half = 0; half < 2; half++) {
            Bytes shifted = (Bytes)((VECTOR(uint16_t, VECTOR_SIZE))load_bytes(codes) >> 4 * half);
            Bytes votes = is_packed ? look_up_16(table, shifted)
                                    : look_up_256(table, load_bytes(codes + half * VECTOR_SIZE));
            abstentions[half] = count_equal(abstentions[half], votes, ~(Bytes){0});
            for (int window = 0; window < window_count; window++) {
                Bytes raised = select_max(votes, lower[window][half]);
                Bytes clipped = select_min(raised, upper[window][half]);
                sums[window][half] += clipped;
                if (window_count > 1) continue;
                not_below[half] = count_equal(not_below[half], raised, votes);
                not_above[half] = count_equal(not_above[half], clipped, raised);
            }
        }
    }
    Batch *batch = &block->batch;
    for (int half = 0; half < 2; half++, first += VECTOR_SIZE) {
        for (int window = 0; window < window_count; window++) {
            /* The sum has wrapped around, but its distance from the lower bounds fits a byte. */
            Bytes distances = sums[window][half] - lower[window][half] * (uint8_t)group->row_count;
            *(VECTOR(uint16_t, 2 * VECTOR_SIZE) *)(batch->sums[window] + first) +=
                __builtin_convertvector(distances, VECTOR(uint16_t, 2 * VECTOR_SIZE));
        }
        *(Bytes *)(batch->abstentions + first) += abstentions[half];
        if (window_count > 1) continue;
        *(Bytes *)(batch->not_below + first) += not_below[half];
        *(Bytes *)(batch->not_above + first) += not_above[half];
    }
}

INLINE void VARIANT(add_group)(Block *restrict block, Group *restrict group, int is_packed,
                               int window_count) {
    Py_ssize_t first = 0;
    for (; first + STEP_IMAGE_COUNT <= block->image_count; first += STEP_IMAGE_COUNT) {
        VARIANT(add_step)(block, group, first >> is_packed, first, is_packed, window_count);
    }
    if (first == block->image_count) return;
    uint8_t padded[MAX_GROUP_ROW_COUNT][STEP_IMAGE_COUNT] = {0};
    for (int row = 0; row < group->row_count; row++) {
        group->codes[row] = memcpy(padded[row], group->codes[row] + (first >> is_packed),
                                   (block->image_count - first + is_packed) >> is_packed);
    }
    VARIANT(add_step)(block, group, 0, first, is_packed, window_count);
}

/* Adds the rows from `index` to `stop`. It sums by parts: where the weight changes, the totals so
 * far are added with the weight's decrease. */
INLINE void VARIANT(add_batch)(const Job *job, Block *restrict block, Py_ssize_t index,
                               Py_ssize_t stop, int is_packed, int window_count) {
    Batch *batch = memset(&block->batch, 0, sizeof(Batch));
    Py_ssize_t lane_count = (block->image_count + STEP_IMAGE_COUNT - 1) & -STEP_IMAGE_COUNT;
    while (index < stop) {
        Group group;
        select_group(job, block, index, stop, &group);
        VARIANT(add_group)(block, &group, is_packed, window_count);
        index += group.row_count;
        int32_t factor = job->weights[index - 1] - (index < stop ? job->weights[index] : 0);
        for (Py_ssize_t i = 0; factor && i < lane_count; i++) {
            for (int window = 0; window < window_count; window++) {
                block->totals.weighted_sums[window][i] += factor * batch->sums[window][i];
            }
            block->totals.weighted_abstentions[i] += factor * batch->abstentions[i];
        }
    }
    for (Py_ssize_t i = 0; window_count == 1 && i < lane_count; i++) {
        block->totals.abstentions[i] += batch->abstentions[i];
        block->totals.not_below[i] += batch->not_below[i];
        block->totals.not_above[i] += batch->not_above[i];
    }
}

INLINE void VARIANT(copy_to_lanes)(uint8_t *restrict lanes, const uint8_t *restrict source,
                                   Py_ssize_t count, int is_packed) {
    uint8_t padded[BLOCK_IMAGE_COUNT] = {0};
    memcpy(padded, source, count);
    for (Py_ssize_t first = 0; first < count; first += STEP_IMAGE_COUNT) {
        for (Py_ssize_t i = 0; i < VECTOR_SIZE; i++) {
            lanes[first + i] = padded[first + (is_packed ? 2 * i : i)];
            lanes[first + VECTOR_SIZE + i] =
                padded[first + (is_packed ? 2 * i + 1 : VECTOR_SIZE + i)];
        }
    }
}

/* Adds `constant` + `sign` * `lanes` to the output's field `field_index`. */
INLINE void VARIANT(add_field)(const Job *job, const Block *block, int field_index,
                               int32_t constant, int32_t sign, const int32_t *restrict lanes) {
    int32_t ordered[BLOCK_IMAGE_COUNT];
    int32_t *restrict output = job->output + field_index * job->image_count + block->start;
    Py_ssize_t count = block->image_count;
    for (Py_ssize_t first = 0; job->is_packed && first < count; first += STEP_IMAGE_COUNT) {
        for (Py_ssize_t i = 0; i < VECTOR_SIZE; i++) {
            ordered[first + 2 * i] = lanes[first + i];
            ordered[first + 2 * i + 1] = lanes[first + VECTOR_SIZE + i];
        }
    }
    const int32_t *values = job->is_packed ? ordered : lanes;
    for (Py_ssize_t i = 0; i < count; i++) output[i] += constant + sign * values[i];
}

INLINE void VARIANT(add_block)(const Job *job, Block *restrict block, int is_packed,
                               int window_count) {
    Totals *totals = memset(&block->totals, 0, sizeof(Totals));
    Py_ssize_t count = block->image_count;
    Py_ssize_t lane_count = (count + STEP_IMAGE_COUNT - 1) & -STEP_IMAGE_COUNT;
    uint8_t widths[MAX_WINDOW_COUNT][BLOCK_IMAGE_COUNT], max_width = 1;
    for (int window = 0; window < window_count; window++) {
        Py_ssize_t offset = window * job->image_count + block->start;
        VARIANT(copy_to_lanes)(block->lower[window], job->lower_bounds + offset, count, is_packed);
        VARIANT(copy_to_lanes)(block->upper[window], job->upper_bounds + offset, count, is_packed);
        for (Py_ssize_t i = 0; i < lane_count; i++) {
            widths[window][i] = block->upper[window][i] - block->lower[window][i];
            max_width = Py_MAX(max_width, widths[window][i]);
        }
    }
    block->max_group_row_count = Py_MIN(UINT8_MAX / max_width, MAX_GROUP_ROW_COUNT);
    for (Py_ssize_t index = 0; index < job->row_count; index += BATCH_ROW_COUNT) {
        Py_ssize_t stop = Py_MIN(index + BATCH_ROW_COUNT, job->row_count);
        VARIANT(add_batch)(job, block, index, stop, is_packed, window_count);
    }
    /* Each abstention was added as a vote above the upper bound. */
    for (int window = 0; window < window_count; window++) {
        for (Py_ssize_t i = 0; i < lane_count; i++) {
            totals->weighted_sums[window][i] -= widths[window][i] * totals->weighted_abstentions[i];
        }
        VARIANT(add_field)(job, block, WEIGHTED_SUMS + window, 0, 1, totals->weighted_sums[window]);
    }
    if (window_count > 1) return;
    for (Py_ssize_t i = 0; i < lane_count; i++) totals->not_above[i] += totals->abstentions[i];
    int32_t total_weight = 0;
    for (Py_ssize_t index = 0; index < job->row_count; index++) total_weight += job->weights[index];
    VARIANT(add_field)(job, block, TOTAL_WEIGHTS, total_weight, -1, totals->weighted_abstentions);
    VARIANT(add_field)(job, block, VOTE_COUNTS, job->row_count, -1, totals->abstentions);
    VARIANT(add_field)(job, block, BELOW_COUNTS, job->row_count, -1, totals->not_below);
    VARIANT(add_field)(job, block, ABOVE_COUNTS, job->row_count, -1, totals->not_above);
}

TARGET static void VARIANT(run_job)(const Job *job) {
    Block block;
    for (block.start = 0; block.start < job->image_count; block.start += BLOCK_IMAGE_COUNT) {
        block.image_count = Py_MIN(BLOCK_IMAGE_COUNT, job->image_count - block.start);
        /* Constant arguments specialize the inlined loops. */
        if (job->is_packed && job->window_count == 1) VARIANT(add_block)(job, &block, 1, 1);
        else if (job->is_packed) VARIANT(add_block)(job, &block, 1, MAX_WINDOW_COUNT);
        else if (job->window_count == 1) VARIANT(add_block)(job, &block, 0, 1);
        else VARIANT(add_block)(job, &block, 0, MAX_WINDOW_COUNT);
    }
}

TARGET static void VARIANT(unpack_row)(const uint8_t *restrict table, const uint8_t *restrict pairs,
                                       uint8_t *restrict output, Py_ssize_t count) {
    typedef VECTOR(uint16_t, VECTOR_SIZE) Words;
    Py_ssize_t i = 0;
    for (; PY_LITTLE_ENDIAN && i + VECTOR_SIZE <= count; i += VECTOR_SIZE) {
        VECTOR(uint8_t, VECTOR_SIZE / 2) packed;
        memcpy(&packed, pairs + i / 2, sizeof(packed));
        Words words = __builtin_convertvector(packed, Words);
        Bytes votes = look_up_16(table, (Bytes)(words | words << 4));
        memcpy(output + i, &votes, sizeof(votes));
    }
    for (; i < count; i++) output[i] = table[pairs[i / 2] >> i % 2 * 4 & 15];
}

TARGET static void VARIANT(map_row)(const uint8_t *restrict table, const uint8_t *restrict codes,
                                    uint8_t *restrict output, Py_ssize_t count) {
    Py_ssize_t i = 0;
    for (; i + VECTOR_SIZE <= count; i += VECTOR_SIZE) {
        Bytes votes = look_up_256(table, load_bytes(codes + i));
        memcpy(output + i, &votes, sizeof(votes));
    }
    for (; i < count; i++) output[i] = table[codes[i]];
}
