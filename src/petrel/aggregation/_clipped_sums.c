/* Weighted sums of clipped votes. clipped_sums.py documents the arguments.
 *
 * Narrow lanes are fast, so the totals widen in stages: a *group* of rows is added in bytes, a
 * *batch* of groups in 16 bits, and all batches in 32 bits. */
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { TABLE_SIZE = 256, PACKED_TABLE_SIZE = 16, MAX_WINDOW_COUNT = 2 };
enum { BLOCK_IMAGE_COUNT = 4096, BATCH_ROW_COUNT = UINT8_MAX, MAX_GROUP_ROW_COUNT = 16 };
enum { VOTES, TABLES, ROWS, WEIGHTS, LOWER_BOUNDS, UPPER_BOUNDS, OUTPUT, BUFFER_COUNT };
enum { WEIGHTED_SUMS, TOTAL_WEIGHTS, VOTE_COUNTS, BELOW_COUNTS, ABOVE_COUNTS, FIELD_COUNT };

typedef struct {
    const uint8_t *votes, *tables, *lower_bounds, *upper_bounds;
    const int32_t *rows, *weights;
    int32_t *output;
    Py_ssize_t site_stride, row_count, image_count;
    int is_packed;    /* Two votes per byte, the first in the low bits. */
    int window_count; /* With two, the output has only the weighted sums of each. */
} Job;

/* Consecutive rows of one weight. */
typedef struct {
    const uint8_t *tables[MAX_GROUP_ROW_COUNT], *codes[MAX_GROUP_ROW_COUNT];
    const uint8_t *next_codes[MAX_GROUP_ROW_COUNT];
    int row_count;
} Group;

typedef struct {
    _Alignas(128) uint16_t sums[MAX_WINDOW_COUNT][BLOCK_IMAGE_COUNT];
    uint8_t abstentions[BLOCK_IMAGE_COUNT];
    uint8_t not_below[BLOCK_IMAGE_COUNT], not_above[BLOCK_IMAGE_COUNT];
} Batch;

typedef struct {
    int32_t weighted_sums[MAX_WINDOW_COUNT][BLOCK_IMAGE_COUNT];
    int32_t weighted_abstentions[BLOCK_IMAGE_COUNT], abstentions[BLOCK_IMAGE_COUNT];
    int32_t not_below[BLOCK_IMAGE_COUNT], not_above[BLOCK_IMAGE_COUNT];
} Totals;

typedef struct {
    Batch batch;
    Totals totals;
    uint8_t lower[MAX_WINDOW_COUNT][BLOCK_IMAGE_COUNT], upper[MAX_WINDOW_COUNT][BLOCK_IMAGE_COUNT];
    Py_ssize_t start, image_count, max_group_row_count;
} Block;

static inline const uint8_t *get_codes(const Job *job, Py_ssize_t index, Py_ssize_t start) {
    Py_ssize_t row = job->rows[Py_MIN(index, job->row_count - 1)];
    return job->votes + row * job->site_stride + (start >> job->is_packed);
}

static inline void select_group(const Job *job, const Block *block, Py_ssize_t index,
                                Py_ssize_t stop, Group *group) {
    int count = 1, max_count = Py_MIN(block->max_group_row_count, stop - index);
    while (count < max_count && job->weights[index + count] == job->weights[index]) count++;
    Py_ssize_t table_size = job->is_packed ? PACKED_TABLE_SIZE : TABLE_SIZE;
    for (int row = 0; row < count; row++, index++) {
        group->tables[row] = job->tables + job->rows[index] * table_size;
        group->codes[row] = get_codes(job, index, block->start);
        group->next_codes[row] = get_codes(job, index + MAX_GROUP_ROW_COUNT, block->start);
    }
    group->row_count = count;
}

#define KERNEL_HEADER "_clipped_sums_kernel.h"
#include "_variants.h"

static PyObject *list_variants(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    PyObject *names = PyList_New(variant_count);
    for (Py_ssize_t index = 0; names && index < variant_count; index++) {
        PyObject *name = PyUnicode_FromString(VARIANT_NAMES[variant_count - 1 - index]);
        if (!name || PyList_SetItem(names, index, name) < 0) Py_CLEAR(names);
    }
    return names;
}

static int has_valid_rows(const Py_buffer *votes, const Py_buffer *tables, Py_ssize_t image_count) {
    if (votes->ndim != 2 || votes->itemsize != 1) return 0;
    int is_packed = tables->len == votes->shape[0] * PACKED_TABLE_SIZE;
    return (votes->strides[1] == 1 || votes->shape[1] <= 1) &&
           (tables->len == 0 ? votes->shape[0] == 0
            : is_packed      ? votes->shape[1] == (image_count + 1) / 2
                             : votes->shape[1] == image_count &&
                                   tables->len == votes->shape[0] * TABLE_SIZE);
}

static int has_valid_sizes(const Py_buffer *buffers, int window_count) {
    if (window_count < 1 || window_count > MAX_WINDOW_COUNT) return 0;
    Py_ssize_t image_count = buffers[LOWER_BOUNDS].len / window_count;
    Py_ssize_t field_count = window_count == 1 ? FIELD_COUNT : window_count;
    if (!has_valid_rows(&buffers[VOTES], &buffers[TABLES], image_count)) return 0;
    Py_ssize_t site_count = buffers[VOTES].shape[0];
    const int32_t *rows = buffers[ROWS].buf;
    for (size_t index = 0; index < buffers[ROWS].len / sizeof(int32_t); index++) {
        if (rows[index] < 0 || rows[index] >= site_count) return 0;
    }
    return buffers[WEIGHTS].len == buffers[ROWS].len &&
           buffers[UPPER_BOUNDS].len == buffers[LOWER_BOUNDS].len &&
           buffers[OUTPUT].len == field_count * image_count * (Py_ssize_t)sizeof(int32_t);
}

static PyObject *run_variant(Py_ssize_t variant_index, int window_count, const Py_buffer *buffers) {
    if (variant_index < 0 || variant_index >= variant_count ||
        !has_valid_sizes(buffers, window_count)) {
        return PyErr_Format(PyExc_ValueError,
                            "expected variant_index < %zd, uint8 votes [site, image] with "
                            "contiguous images, and other arrays of matching size",
                            variant_count);
    }
    Job job = {
        .votes = buffers[VOTES].buf,
        .tables = buffers[TABLES].buf,
        .rows = buffers[ROWS].buf,
        .weights = buffers[WEIGHTS].buf,
        .lower_bounds = buffers[LOWER_BOUNDS].buf,
        .upper_bounds = buffers[UPPER_BOUNDS].buf,
        .output = buffers[OUTPUT].buf,
        .site_stride = buffers[VOTES].strides[0],
        .row_count = buffers[ROWS].len / sizeof(int32_t),
        .image_count = buffers[LOWER_BOUNDS].len / window_count,
        .window_count = window_count,
        .is_packed = buffers[TABLES].len == buffers[VOTES].shape[0] * PACKED_TABLE_SIZE,
    };
    Py_BEGIN_ALLOW_THREADS
    SELECT_VARIANT(run_job, variant_index)(&job);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *add_clipped_sums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t variant_index;
    int window_count;
    PyObject *votes, *result = NULL;
    Py_buffer buffers[BUFFER_COUNT] = {0};
    if (!PyArg_ParseTuple(arguments, "niOy*y*y*y*y*w*", &variant_index, &window_count, &votes,
                          &buffers[TABLES], &buffers[ROWS], &buffers[WEIGHTS],
                          &buffers[LOWER_BOUNDS], &buffers[UPPER_BOUNDS], &buffers[OUTPUT])) {
        return NULL;
    }
    if (PyObject_GetBuffer(votes, &buffers[VOTES], PyBUF_STRIDES) == 0) {
        result = run_variant(variant_index, window_count, buffers);
    }
    for (size_t index = 0; index < BUFFER_COUNT; index++) PyBuffer_Release(&buffers[index]);
    return result;
}

static PyObject *fill_unpacked(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t image_count;
    PyObject *source, *result = NULL;
    Py_buffer pairs = {0}, tables, output;
    if (!PyArg_ParseTuple(arguments, "Oy*nw*", &source, &tables, &image_count, &output)) {
        return NULL;
    }
    if (PyObject_GetBuffer(source, &pairs, PyBUF_STRIDES) == 0) {
        if (has_valid_rows(&pairs, &tables, image_count) &&
            output.len == pairs.shape[0] * image_count) {
            int is_packed = tables.len == pairs.shape[0] * PACKED_TABLE_SIZE;
            Py_ssize_t table_size = is_packed ? PACKED_TABLE_SIZE : TABLE_SIZE;
            Py_BEGIN_ALLOW_THREADS
            for (Py_ssize_t row = 0; row < pairs.shape[0]; row++) {
                const uint8_t *votes = (uint8_t *)pairs.buf + row * pairs.strides[0];
                (is_packed ? SELECT_VARIANT(unpack_row, 0) : SELECT_VARIANT(map_row, 0))(
                    (uint8_t *)tables.buf + row * table_size, votes,
                    (uint8_t *)output.buf + row * image_count, image_count);
            }
            Py_END_ALLOW_THREADS
            result = Py_NewRef(Py_None);
        } else {
            PyErr_Format(PyExc_ValueError, "expected uint8 votes [row, byte], 16 or 256 table "
                                           "entries per row, and image_count output bytes per row");
        }
    }
    PyBuffer_Release(&pairs);
    PyBuffer_Release(&tables);
    PyBuffer_Release(&output);
    return result;
}

static PyMethodDef methods[] = {
    {"fill_unpacked", fill_unpacked, METH_VARARGS, NULL},
    {"list_variants", list_variants, METH_NOARGS, NULL},
    {"add_clipped_sums", add_clipped_sums, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_clipped_sums",
                             .m_methods = methods};

PyMODINIT_FUNC PyInit__clipped_sums(void) {
    detect_variants();
    return PyModule_Create(&module);
}
