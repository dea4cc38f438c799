/* The inner loops of the search for groups of sites. group_search.py documents the arguments. */
#include "_statistics.h"

enum { NAN_CODE = 255, BLOCK_SIZE = 4, PANEL_SIZE = 64 };

#define INLINE static inline __attribute__((always_inline))

typedef struct {
    const uint8_t *votes;
    const float *centers, *lower_bounds, *upper_bounds, *amplitudes;
    int16_t *residuals; /* [padded site, padded image], and 0 at first. */
    double *output;
    Py_ssize_t site_count, image_count, stride;
} Job;

INLINE void scale_residuals(const Job *job, const uint8_t *restrict votes, int16_t *restrict row) {
    const float *centers = job->centers, *amplitudes = job->amplitudes;
    const float *lower_bounds = job->lower_bounds, *upper_bounds = job->upper_bounds;
    for (Py_ssize_t i = 0, count = job->image_count; i < count; i++) {
        float vote = votes[i], raised = MAX(vote, lower_bounds[i]);
        float value = (MIN(raised, upper_bounds[i]) - centers[i]) * amplitudes[i];
        value = value + 0x1.8p23f - 0x1.8p23f; /* Rounds ties to even. */
        row[i] = (int32_t)(vote == NAN_CODE ? 0 : value);
    }
}

INLINE void multiply_block(const Job *job, Py_ssize_t row, Py_ssize_t column) {
    Py_ssize_t stride = job->stride, count = job->site_count;
    const int16_t *left = job->residuals + row * stride, *right = job->residuals + column * stride;
    int32_t sums[BLOCK_SIZE][BLOCK_SIZE] = {{0}};
    for (Py_ssize_t k = 0; k < stride; k++) {
        for (int i = 0; i < BLOCK_SIZE; i++) {
            for (int j = 0; j < BLOCK_SIZE; j++) {
                sums[i][j] += left[i * stride + k] * right[j * stride + k];
            }
        }
    }
    for (Py_ssize_t i = row; i < MIN(row + BLOCK_SIZE, count); i++) {
        for (Py_ssize_t j = column; j < MIN(column + BLOCK_SIZE, count); j++) {
            job->output[i * count + j] = job->output[j * count + i] = sums[i - row][j - column];
        }
    }
}

INLINE void multiply_residuals(const Job *job) {
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        scale_residuals(job, job->votes + row * job->image_count,
                        job->residuals + row * job->stride);
    }
    /* A panel of columns stays in the second-level cache. */
    for (Py_ssize_t first = 0; first < job->site_count; first += PANEL_SIZE) {
        for (Py_ssize_t row = first; row < job->site_count; row += BLOCK_SIZE) {
            Py_ssize_t stop = MIN(first + PANEL_SIZE, row + 1);
            for (Py_ssize_t j = first; j < stop; j += BLOCK_SIZE) multiply_block(job, row, j);
        }
    }
}

CLONED static void run_cloned(const Job *job) { multiply_residuals(job); }

#if defined(__x86_64__)
__attribute__((target("avx512bw,avx512vl,avx512vnni"))) static void run_vnni(const Job *job) {
    multiply_residuals(job);
}
#define RUN_JOB (__builtin_cpu_supports("avx512vnni") ? run_vnni : run_cloned)
#else
#define RUN_JOB run_cloned
#endif

CLONED static void add_members(const uint8_t *is_member, const float *restrict matrix,
                               Py_ssize_t count, float *restrict sums) {
    const float *rows[BLOCK_SIZE];
    int row_count = 0;
    for (Py_ssize_t row = 0; row < count; row++) {
        rows[row_count] = matrix + row * count;
        row_count += is_member[row] != 0;
        if (row_count < BLOCK_SIZE) continue;
        for (Py_ssize_t i = 0; i < count; i++) {
            sums[i] += (rows[0][i] + rows[1][i]) + (rows[2][i] + rows[3][i]);
        }
        row_count = 0;
    }
    while (row_count--) {
        for (Py_ssize_t i = 0; i < count; i++) sums[i] += rows[row_count][i];
    }
}

/* Bisects for the lowest threshold that at most `size` of the values exceed. */
CLONED static void mark_largest(const double *restrict values, Py_ssize_t count, int64_t size,
                                double bound, uint8_t *restrict is_selected) {
    double lower = -bound, upper = bound, middle = 0;
    for (; lower < middle && middle < upper; middle = (lower + upper) / 2) {
        int64_t above_count = 0;
        for (Py_ssize_t i = 0; i < count; i++) above_count += values[i] > middle;
        if (above_count >= size) lower = middle;
        if (above_count <= size) upper = middle;
    }
    for (Py_ssize_t i = 0; i < count; i++) is_selected[i] = values[i] > upper;
}

static PyObject *fill_residual_products(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[4], *votes = buffers, *images = buffers + 1, *residuals = buffers + 2,
                          *output = buffers + 3;
    if (!PyArg_ParseTuple(arguments, "y*y*w*w*", votes, images, residuals, output)) return NULL;
    Py_ssize_t count = COUNT_ITEMS(images, float) / 4, site_count = votes->len / MAX(count, 1);
    Py_ssize_t padded_count = (site_count + BLOCK_SIZE - 1) / BLOCK_SIZE * BLOCK_SIZE;
    const float *fields = images->buf;
    Job job = {votes->buf, fields, fields + count, fields + 2 * count, fields + 3 * count,
               residuals->buf, output->buf, site_count, count,
               COUNT_ITEMS(residuals, int16_t) / MAX(padded_count, 1)};
    int is_valid = job.stride >= count && COUNT_ITEMS(output, double) == site_count * site_count;
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        RUN_JOB(&job);
        Py_END_ALLOW_THREADS
    }
    return finish_call(buffers, 4, is_valid);
}

static PyObject *add_member_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t count;
    Py_buffer buffers[3], *masks = buffers, *matrix = buffers + 1, *output = buffers + 2;
    if (!PyArg_ParseTuple(arguments, "ny*y*w*", &count, masks, matrix, output)) return NULL;
    int is_valid = count > 0 && masks->len % count == 0 &&
                   COUNT_ITEMS(matrix, float) == count * count &&
                   COUNT_ITEMS(output, float) == masks->len;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t start = 0; is_valid && start < masks->len; start += count) {
        add_members((uint8_t *)masks->buf + start, matrix->buf, count, (float *)output->buf + start);
    }
    Py_END_ALLOW_THREADS
    return finish_call(buffers, 3, is_valid);
}

static PyObject *fill_largest(PyObject *Py_UNUSED(module), PyObject *arguments) {
    double bound;
    Py_buffer buffers[3], *values = buffers, *sizes = buffers + 1, *output = buffers + 2;
    if (!PyArg_ParseTuple(arguments, "dy*y*w*", &bound, values, sizes, output)) return NULL;
    Py_ssize_t row_count = COUNT_ITEMS(sizes, int64_t), count = output->len / MAX(row_count, 1);
    int is_valid = COUNT_ITEMS(values, double) == output->len;
    Py_BEGIN_ALLOW_THREADS
    for (Py_ssize_t row = 0; is_valid && row < row_count; row++) {
        mark_largest((double *)values->buf + row * count, count, ((int64_t *)sizes->buf)[row],
                     bound, (uint8_t *)output->buf + row * count);
    }
    Py_END_ALLOW_THREADS
    return finish_call(buffers, 3, is_valid);
}

static PyMethodDef methods[] = {
    {"fill_residual_products", fill_residual_products, METH_VARARGS, NULL},
    {"add_member_rows", add_member_rows, METH_VARARGS, NULL},
    {"fill_largest", fill_largest, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_group_search",
                             .m_methods = methods};

PyMODINIT_FUNC PyInit__group_search(void) { return PyModule_Create(&module); }
