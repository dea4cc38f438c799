/* Fused calibration and trimmed sum. trimmed_sum.py states the contract.
 *
 * Nothing is sorted. Votes are calibrated into tiles of LANE_COUNT images, and each tile is reduced
 * while it is in the L1 cache: a bisection finds the lowest and highest kept vote of all its images
 * at once, and one more pass sums the votes clipped to those two values.
 *
 * The reduction is written once, as loops over lanes that the compiler vectorizes for each
 * instruction set. Only the table look-up needs intrinsics.
 */
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#if defined(__x86_64__)
#include <immintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline))
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define FOR_EACH_LANE(lane) for (size_t lane = 0; lane < LANE_COUNT; lane++)

enum {
    NAN_CODE = 255,
    TABLE_SIZE = 256,
    LANE_COUNT = 64,
    TILES_PER_BATCH = 8,   /* 1,000 sites give a batch of 500 KiB, which fits in the L2 cache. */
    ROWS_PER_BLOCK = 255,  /* 8-bit counts and 16-bit sums of this many rows cannot overflow. */
    PREFETCH_ROW_COUNT = 8,
    MAX_SITE_COUNT = UINT16_MAX,
};

/* One site's calibrated votes minus 128: before AVX-512, x86 compares only signed bytes. */
typedef int8_t Row[LANE_COUNT];
#define TO_SIGNED(code) ((int8_t)((code) - 128))

typedef void (*CalibrateRow)(const uint8_t *votes, const uint8_t *table, int8_t *row);

typedef struct {
    const uint8_t *votes, *is_eligible, *tables, *lower_bounds, *upper_bounds;
    const int32_t *trim_counts;
    int32_t *sums, *vote_counts;
    ptrdiff_t site_stride;
    size_t site_count, eligible_count, image_count;
    Row *tiles; /* [TILES_PER_BATCH][eligible_count] */
} Job;

/* For both rows of pivots, count the votes of each lane that are below the lane's pivot. */
INLINE void count_below(const Row *tile, size_t row_count, const Row pivots[2],
                        uint16_t counts[2][LANE_COUNT]) {
    memset(counts, 0, 2 * sizeof counts[0]);
    for (size_t start = 0; start < row_count; start += ROWS_PER_BLOCK) {
        uint8_t first_counts[LANE_COUNT] = {0}, second_counts[LANE_COUNT] = {0};
        for (size_t row = start; row < MIN(start + ROWS_PER_BLOCK, row_count); row++) {
            FOR_EACH_LANE(lane) {
                first_counts[lane] += tile[row][lane] < pivots[0][lane];
                second_counts[lane] += tile[row][lane] < pivots[1][lane];
            }
        }
        FOR_EACH_LANE(lane) {
            counts[0][lane] += first_counts[lane];
            counts[1][lane] += second_counts[lane];
        }
    }
}

INLINE void count_votes(const Row *tile, size_t row_count, uint16_t counts[LANE_COUNT]) {
    FOR_EACH_LANE(lane) counts[lane] = 0;
    for (size_t start = 0; start < row_count; start += ROWS_PER_BLOCK) {
        uint8_t block_counts[LANE_COUNT] = {0};
        for (size_t row = start; row < MIN(start + ROWS_PER_BLOCK, row_count); row++) {
            FOR_EACH_LANE(lane) block_counts[lane] += tile[row][lane] != TO_SIGNED(NAN_CODE);
        }
        FOR_EACH_LANE(lane) counts[lane] += block_counts[lane];
    }
}

/* Find the ranks[i]-th smallest vote of each lane, counted from 1 and clipped to the lane's bounds:
 * the largest code within the bounds that has fewer than ranks[i] votes below it. */
INLINE void select_votes(const Row *tile, size_t row_count, const uint16_t ranks[2][LANE_COUNT],
                         const uint8_t *lower_bounds, const uint8_t *upper_bounds,
                         uint8_t selected[2][LANE_COUNT]) {
    uint8_t max_width = 0;
    FOR_EACH_LANE(lane) {
        selected[0][lane] = selected[1][lane] = lower_bounds[lane];
        max_width = MAX(max_width, (uint8_t)(upper_bounds[lane] - lower_bounds[lane]));
    }
    for (uint8_t step = 128; step > 0; step /= 2) {
        if (step > max_width) continue;
        uint8_t candidates[2][LANE_COUNT];
        Row pivots[2];
        uint16_t counts[2][LANE_COUNT];
        for (size_t i = 0; i < 2; i++) FOR_EACH_LANE(lane) {
            uint8_t remaining_width = upper_bounds[lane] - selected[i][lane];
            candidates[i][lane] = selected[i][lane] + MIN(step, remaining_width);
            pivots[i][lane] = TO_SIGNED(candidates[i][lane]);
        }
        count_below(tile, row_count, pivots, counts);
        for (size_t i = 0; i < 2; i++) FOR_EACH_LANE(lane) {
            uint8_t accepted = candidates[i][lane], rejected = selected[i][lane];
            selected[i][lane] = counts[i][lane] < ranks[i][lane] ? accepted : rejected;
        }
    }
}

INLINE void sum_clipped(const Row *tile, size_t row_count, const uint8_t limits[2][LANE_COUNT],
                        int32_t sums[LANE_COUNT]) {
    FOR_EACH_LANE(lane) sums[lane] = 0;
    for (size_t start = 0; start < row_count; start += ROWS_PER_BLOCK) {
        uint16_t block_sums[LANE_COUNT] = {0};
        for (size_t row = start; row < MIN(start + ROWS_PER_BLOCK, row_count); row++) {
            FOR_EACH_LANE(lane) {
                uint8_t code = tile[row][lane] + 128;
                code = MAX(code, limits[0][lane]);
                code = MIN(code, limits[1][lane]);
                block_sums[lane] += code;
            }
        }
        FOR_EACH_LANE(lane) sums[lane] += block_sums[lane];
    }
}

INLINE void reduce_tile(const Job *job, const Row *tile, size_t first_image_index) {
    size_t row_count = job->eligible_count;
    size_t image_count = MIN(LANE_COUNT, job->image_count - first_image_index);
    uint8_t lower_bounds[LANE_COUNT] = {0}, upper_bounds[LANE_COUNT] = {0};
    memcpy(lower_bounds, job->lower_bounds + first_image_index, image_count);
    memcpy(upper_bounds, job->upper_bounds + first_image_index, image_count);

    uint16_t vote_counts[LANE_COUNT], trim_counts[LANE_COUNT], ranks[2][LANE_COUNT];
    count_votes(tile, row_count, vote_counts);
    FOR_EACH_LANE(lane) {
        trim_counts[lane] = job->trim_counts[vote_counts[lane]];
        ranks[0][lane] = trim_counts[lane] + 1;
        ranks[1][lane] = vote_counts[lane] - trim_counts[lane];
    }
    uint8_t limits[2][LANE_COUNT];
    int32_t sums[LANE_COUNT];
    select_votes(tile, row_count, ranks, lower_bounds, upper_bounds, limits);
    sum_clipped(tile, row_count, limits, sums);

    /* Each trimmed vote was clipped to one of the limits, and each abstention to the upper one. */
    for (size_t lane = 0; lane < image_count; lane++) {
        int32_t below_count = trim_counts[lane], above_count = row_count - ranks[1][lane];
        int32_t sum = sums[lane] - below_count * limits[0][lane] - above_count * limits[1][lane];
        job->sums[first_image_index + lane] = ranks[0][lane] <= ranks[1][lane] ? sum : 0;
        job->vote_counts[first_image_index + lane] = vote_counts[lane];
    }
}

INLINE void calibrate_batch(const Job *job, size_t first_image_index, size_t image_count,
                            CalibrateRow calibrate_row) {
    Row *row = job->tiles;
    for (size_t site = 0; site < job->site_count; site++) {
        if (!job->is_eligible[site]) continue;
        const uint8_t *votes = job->votes + (ptrdiff_t)site * job->site_stride + first_image_index;
        const uint8_t *table = job->tables + site * TABLE_SIZE;
        /* Sites are too far apart for the hardware prefetcher. A prefetch never faults. */
        uintptr_t later_votes = (uintptr_t)votes + PREFETCH_ROW_COUNT * job->site_stride;
        size_t offset = 0;
        for (; offset + LANE_COUNT <= image_count; offset += LANE_COUNT) {
            __builtin_prefetch((const void *)(later_votes + offset + LANE_COUNT - 1));
            calibrate_row(votes + offset, table, row[offset / LANE_COUNT * job->eligible_count]);
        }
        if (offset < image_count) {
            uint8_t padded_votes[LANE_COUNT] = {0};
            memcpy(padded_votes, votes + offset, image_count - offset);
            calibrate_row(padded_votes, table, row[offset / LANE_COUNT * job->eligible_count]);
        }
        row++;
    }
}

INLINE void run_job(const Job *job, CalibrateRow calibrate_row) {
    for (size_t start = 0; start < job->image_count; start += TILES_PER_BATCH * LANE_COUNT) {
        size_t image_count = MIN(TILES_PER_BATCH * LANE_COUNT, job->image_count - start);
        calibrate_batch(job, start, image_count, calibrate_row);
        for (size_t tile = 0; tile * LANE_COUNT < image_count; tile++) {
            reduce_tile(job, job->tiles + tile * job->eligible_count, start + tile * LANE_COUNT);
        }
    }
}

INLINE void calibrate_row_portable(const uint8_t *votes, const uint8_t *table, int8_t *row) {
    FOR_EACH_LANE(lane) row[lane] = TO_SIGNED(table[votes[lane]]);
}

static void run_portable(const Job *job) { run_job(job, calibrate_row_portable); }

#if defined(__x86_64__)
#define AVX2 __attribute__((target("avx2")))
#define AVX512 __attribute__((target("avx512bw,avx512vl,avx512vbmi")))

/* One shuffle per 16 table entries. It returns 0 for an index with bit 7 set, which the saturating
 * addition gives to every vote outside those entries. */
INLINE AVX2 void calibrate_row_avx2(const uint8_t *votes, const uint8_t *table, int8_t *row) {
    for (size_t lane = 0; lane < LANE_COUNT; lane += 32) {
        __m256i offsets = _mm256_loadu_si256((const __m256i *)(votes + lane));
        __m256i result = _mm256_set1_epi8(-128);
        for (size_t start = 0; start < TABLE_SIZE; start += 16) {
            __m128i entries = _mm_loadu_si128((const __m128i *)(table + start));
            __m256i indices = _mm256_adds_epu8(offsets, _mm256_set1_epi8(128 - 16));
            result ^= _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(entries), indices);
            offsets = _mm256_sub_epi8(offsets, _mm256_set1_epi8(16));
        }
        _mm256_storeu_si256((__m256i *)(row + lane), result);
    }
}

INLINE AVX512 void calibrate_row_avx512(const uint8_t *votes, const uint8_t *table, int8_t *row) {
    __m512i indices = _mm512_loadu_si512(votes);
    __m512i low = _mm512_permutex2var_epi8(_mm512_loadu_si512(table), indices,
                                           _mm512_loadu_si512(table + 64));
    __m512i high = _mm512_permutex2var_epi8(_mm512_loadu_si512(table + 128), indices,
                                            _mm512_loadu_si512(table + 192));
    __m512i result = _mm512_mask_blend_epi8(_mm512_movepi8_mask(indices), low, high);
    _mm512_storeu_si512(row, result ^ _mm512_set1_epi8(-128));
}

static AVX2 void run_avx2(const Job *job) { run_job(job, calibrate_row_avx2); }
static AVX512 void run_avx512(const Job *job) { run_job(job, calibrate_row_avx512); }
#endif
