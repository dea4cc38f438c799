/* The two guards of each cell's residual sum. guards.py documents the rule and the arguments. */
#include "_statistics.h"

enum { MAX_CODE = 254, LIMIT_COUNT = 2 };
enum { WEIGHTED_SUMS, TOTAL_WEIGHTS, VOTE_COUNTS, BELOW_COUNTS, ABOVE_COUNTS, FIELD_COUNT };

/* One per finding. */
typedef struct {
    int32_t fault_budget, quorum, flat_count, min_margin, guard_divisor, votes_per_margin;
    int32_t raw_radius, raw_divisor, sign_width, max_weight;
} Parameters;

/* Rounds down. A double holds the quotient closely enough, and unlike integers it vectorizes. */
static inline int32_t divide(int32_t dividend, int32_t positive_divisor) {
    int32_t quotient = (int32_t)((double)dividend / positive_divisor);
    return quotient - (quotient * positive_divisor > dividend);
}

static inline int32_t clip(int32_t value, int32_t lower, int32_t upper) {
    value = MAX(value, lower);
    return MIN(value, upper);
}

static inline int32_t get_ramp_width(int32_t width) { return width - width / 4; }

CLONED static void plan_row(Parameters p, Py_ssize_t count, const int32_t *restrict vote_counts,
                            const int32_t *restrict codes, const int32_t *restrict widths,
                            int32_t *restrict ranks, int32_t *restrict excesses,
                            uint8_t *restrict lower_bounds, uint8_t *restrict upper_bounds) {
#pragma GCC ivdep
    for (Py_ssize_t i = 0; i < count; i++) {
        int32_t votes = vote_counts[i], majority = votes - 2 * p.fault_budget;
        int32_t margin = divide(majority, p.guard_divisor);
        int32_t noise_margin = divide(votes, p.votes_per_margin);
        noise_margin = MIN(noise_margin, majority >> 1);
        margin = MAX(margin, noise_margin);
        int32_t rank = ranks[i] = p.fault_budget + MAX(margin, p.min_margin);

        int32_t raw_rank = p.fault_budget + divide(majority, p.raw_divisor);
        raw_rank = widths[i] == p.sign_width ? MAX(raw_rank, rank) : rank;
        /* Sites that never saw the finding must not outvote `rank` sites with high scores. */
        int32_t max_above_count = MAX(votes - raw_rank - p.flat_count, rank);
        raw_rank = MIN(raw_rank, max_above_count);
        int32_t ramp_width = get_ramp_width(widths[i]);
        for (int limit = 0; limit < LIMIT_COUNT; limit++) {
            /* A limit is 0 if all votes are its offset above the center. */
            int32_t offset = limit ? -p.raw_radius : p.raw_radius;
            int32_t target = (limit ? raw_rank : max_above_count) * ramp_width;
            int32_t start = codes[i] + offset - divide(target, MAX(votes, 1));
            int32_t stop = start + ramp_width, lower_bound = clip(start, 0, MAX_CODE);
            lower_bounds[limit * count + i] = lower_bound;
            upper_bounds[limit * count + i] = clip(stop, 0, MAX_CODE);
            excesses[limit * count + i] = (clip(lower_bound, start, stop) - start) * votes - target;
        }
    }
}

CLONED static void guard_row(Parameters p, Py_ssize_t count, const int32_t *restrict fields,
                             const int32_t *restrict widths, const int32_t *restrict ranks,
                             const int32_t *restrict excesses, int32_t *restrict sums) {
    for (Py_ssize_t i = 0; i < count; i++) {
        int32_t votes = fields[VOTE_COUNTS * count + i], sum = fields[WEIGHTED_SUMS * count + i];
        int32_t width = widths[i], ramp_width = get_ramp_width(width);
        int32_t surplus = votes - ranks[i], max_change = p.max_weight * width;
        int32_t guarded = clip(sum, (fields[ABOVE_COUNTS * count + i] - surplus) * max_change,
                               (surplus - fields[BELOW_COUNTS * count + i]) * max_change);
        guarded = clip(guarded, divide(excesses[i] * width, ramp_width) * p.max_weight,
                       divide(excesses[count + i] * width, ramp_width) * p.max_weight);
        sums[i] = votes >= p.quorum ? guarded : sum;
    }
}

/* Returns the cells per finding, or -1 unless each later buffer has its `cell_sizes` per cell. */
static Py_ssize_t count_images(const Py_buffer *buffers, const int *cell_sizes, int size_count) {
    Py_ssize_t finding_count = COUNT_ITEMS(buffers, Parameters);
    Py_ssize_t count = buffers[1].len / cell_sizes[0] / MAX(finding_count, 1);
    for (int index = 0; index < size_count; index++) {
        if (buffers[index + 1].len != finding_count * count * cell_sizes[index]) return -1;
    }
    return count;
}

#define ROW(index, type) (type *)((char *)b[index].buf + row * count * cell_sizes[index - 1])

static PyObject *fill_ramps(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer b[8];
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*w*w*w*w*", b, b + 1, b + 2, b + 3, b + 4, b + 5,
                          b + 6, b + 7)) {
        return NULL;
    }
    const int cell_sizes[] = {4 * FIELD_COUNT, 4, 4, 4, 4 * LIMIT_COUNT, LIMIT_COUNT, LIMIT_COUNT};
    Py_ssize_t count = count_images(b, cell_sizes, 7);
    for (Py_ssize_t row = 0; count > 0 && row < COUNT_ITEMS(b, Parameters); row++) {
        plan_row(((Parameters *)b->buf)[row], count, ROW(1, int32_t) + VOTE_COUNTS * count,
                 ROW(2, int32_t), ROW(3, int32_t), ROW(4, int32_t), ROW(5, int32_t),
                 ROW(6, uint8_t), ROW(7, uint8_t));
    }
    return finish_call(b, 8, count >= 0);
}

static PyObject *fill_guarded_sums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer b[6];
    if (!PyArg_ParseTuple(arguments, "y*y*y*y*y*w*", b, b + 1, b + 2, b + 3, b + 4, b + 5)) {
        return NULL;
    }
    const int cell_sizes[] = {4 * FIELD_COUNT, 4, 4, 4 * LIMIT_COUNT, 4};
    Py_ssize_t count = count_images(b, cell_sizes, 5);
    for (Py_ssize_t row = 0; count > 0 && row < COUNT_ITEMS(b, Parameters); row++) {
        guard_row(((Parameters *)b->buf)[row], count, ROW(1, int32_t), ROW(2, int32_t),
                  ROW(3, int32_t), ROW(4, int32_t), ROW(5, int32_t));
    }
    return finish_call(b, 6, count >= 0);
}

static PyMethodDef methods[] = {
    {"fill_ramps", fill_ramps, METH_VARARGS, NULL},
    {"fill_guarded_sums", fill_guarded_sums, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_guards", .m_methods = methods};

PyMODINIT_FUNC PyInit__guards(void) { return PyModule_Create(&module); }
