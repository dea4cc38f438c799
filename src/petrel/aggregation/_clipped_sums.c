/* Weighted sums of clipped votes. clipped_sums.py documents the arguments.
 *
 * The loops are plain C that the compiler vectorizes once per instruction set, except for the
 * look-ups and the AVX2 loop over 4-bit votes. */
#include <Python.h>
#include <stdint.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

enum { NAN_CODE = 255, TABLE_SIZE = 256, BLOCK_IMAGE_COUNT = 4096, MAX_RUN_LENGTH = 255 };
enum { PACKED_TABLE_SIZE = 16, PREFETCH_DISTANCE = 2, GROUP_ROW_COUNT = 8 };
enum { VOTES, TABLES, ROWS, WEIGHTS, LOWER_BOUNDS, UPPER_BOUNDS, OUTPUT, BUFFER_COUNT };
enum { WEIGHTED_SUMS, TOTAL_WEIGHTS, VOTE_COUNTS, BELOW_COUNTS, ABOVE_COUNTS, OUTPUT_COUNT };

typedef struct {
    const uint8_t *votes, *tables, *lower_bounds, *upper_bounds;
    const int32_t *rows, *weights;
    int32_t *output;
    Py_ssize_t site_stride, row_count, image_count;
    int is_packed; /* Two votes per byte, the first in the low bits. */
} Job;

/* Unweighted totals of consecutive rows with one weight; narrow lanes make them fast. */
typedef struct {
    uint16_t sums[BLOCK_IMAGE_COUNT];
    uint8_t abstentions[BLOCK_IMAGE_COUNT], below[BLOCK_IMAGE_COUNT], above[BLOCK_IMAGE_COUNT];
} Run;

/* Maps `count` codes through `table`, and may write up to the end of the last cache line. Rows are
 * far apart and in no order, so it also prefetches `later_codes`, spread out to overlap the work. */
typedef void Lookup(const uint8_t *table, const uint8_t *codes, const uint8_t *later_codes,
                    uint8_t *output, Py_ssize_t count);

INLINE void look_up_scalar(const uint8_t *table, const uint8_t *codes, const uint8_t *later_codes,
                           uint8_t *output, Py_ssize_t count) {
    __builtin_prefetch(later_codes);
    for (Py_ssize_t i = 0; i < count; i++) output[i] = table[codes[i]];
}

INLINE void unpack_scalar(const uint8_t *table, const uint8_t *pairs, const uint8_t *later_pairs,
                          uint8_t *output, Py_ssize_t count) {
    __builtin_prefetch(later_pairs);
    for (Py_ssize_t i = 0; i < count / 2; i++) {
        output[2 * i] = table[pairs[i] & 15];
        output[2 * i + 1] = table[pairs[i] >> 4];
    }
    if (count % 2) output[count - 1] = table[pairs[count / 2] & 15];
}

INLINE void add_row(Run *restrict run, const uint8_t *restrict votes, const uint8_t *restrict lower,
                    const uint8_t *restrict upper, Py_ssize_t first, Py_ssize_t count) {
    for (Py_ssize_t i = first; i < count; i++) {
        uint8_t vote = votes[i], raised = MAX(vote, lower[i]), clipped = MIN(raised, upper[i]);
        run->sums[i] += clipped;
        run->abstentions[i] += vote == NAN_CODE;
        run->below[i] += raised != vote;
        run->above[i] += clipped != raised;
    }
}

/* add_row treated each abstention as a vote above the upper bound; this removes it. */
INLINE void add_run(const Job *job, const Run *restrict run, Py_ssize_t start, Py_ssize_t count,
                    int32_t length, int32_t weight) {
    const uint8_t *restrict lower = job->lower_bounds + start;
    const uint8_t *restrict upper = job->upper_bounds + start;
    int32_t *restrict output = job->output + start;
    Py_ssize_t stride = job->image_count;
#pragma GCC ivdep
    for (Py_ssize_t i = 0; i < count; i++) {
        int32_t vote_count = length - run->abstentions[i];
        int32_t sum = run->sums[i] - run->abstentions[i] * upper[i] - vote_count * lower[i];
        output[WEIGHTED_SUMS * stride + i] += weight * sum;
        output[TOTAL_WEIGHTS * stride + i] += weight * vote_count;
        output[VOTE_COUNTS * stride + i] += vote_count;
        output[BELOW_COUNTS * stride + i] += run->below[i];
        output[ABOVE_COUNTS * stride + i] += run->above[i] - run->abstentions[i];
    }
}

INLINE const uint8_t *get_codes(const Job *job, Py_ssize_t index, Py_ssize_t start) {
    Py_ssize_t row = job->rows[MIN(index, job->row_count - 1)];
    return job->votes + row * job->site_stride + (start >> job->is_packed);
}

/* Like add_row for `row_count` packed rows from `index`. Returns how many images it has added. */
typedef Py_ssize_t GroupAdder(const Job *job, Run *run, Py_ssize_t index, int row_count,
                              Py_ssize_t start, Py_ssize_t count);

INLINE void sum_rows(const Job *job, Lookup look_up, GroupAdder add_group, Py_ssize_t table_size) {
    _Alignas(64) uint8_t votes[BLOCK_IMAGE_COUNT];
    _Alignas(64) Run run;
    for (Py_ssize_t start = 0; start < job->image_count; start += BLOCK_IMAGE_COUNT) {
        Py_ssize_t count = MIN(BLOCK_IMAGE_COUNT, job->image_count - start);
        for (Py_ssize_t index = 0; index < job->row_count;) {
            int32_t weight = job->weights[index], length = 0;
            while (length < MAX_RUN_LENGTH && index + length < job->row_count &&
                   job->weights[index + length] == weight) {
                length++;
            }
            memset(&run, 0, sizeof(run));
            Py_ssize_t done = 0, stop = index + length;
            for (Py_ssize_t first = index; add_group && first < stop; first += GROUP_ROW_COUNT) {
                int row_count = MIN(GROUP_ROW_COUNT, stop - first);
                done = add_group(job, &run, first, row_count, start, count);
            }
            for (; done < count && index < stop; index++) {
                look_up(job->tables + job->rows[index] * table_size,
                        get_codes(job, index, start + done),
                        get_codes(job, index + PREFETCH_DISTANCE, start + done), votes + done,
                        count - done);
                add_row(&run, votes, job->lower_bounds + start, job->upper_bounds + start, done,
                        count);
            }
            index = stop;
            add_run(job, &run, start, count, length, weight);
        }
    }
}

INLINE void run_job(const Job *job, Lookup look_up, Lookup unpack, GroupAdder add_group) {
    if (job->is_packed) sum_rows(job, unpack, add_group, PACKED_TABLE_SIZE);
    else sum_rows(job, look_up, NULL, TABLE_SIZE);
}

static void run_portable(const Job *job) { run_job(job, look_up_scalar, unpack_scalar, NULL); }

#if defined(__x86_64__)
#include "_clipped_sums_x86.h"
#endif

typedef struct {
    const char *name;
    void (*run)(const Job *job);
    Lookup *unpack;
} Variant;

static Variant variants[3]; /* Those that this CPU supports, fastest first. */
static Py_ssize_t variant_count;

static void detect_variants(void) {
    variant_count = 0;
#if defined(__x86_64__)
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
        __builtin_cpu_supports("avx512vbmi")) {
        variants[variant_count++] = (Variant){"avx512", run_avx512, unpack_avx2};
    }
    if (__builtin_cpu_supports("avx2")) {
        variants[variant_count++] = (Variant){"avx2", run_avx2, unpack_avx2};
    }
#endif
    variants[variant_count++] = (Variant){"portable", run_portable, unpack_scalar};
}

static PyObject *list_variants(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    PyObject *names = PyList_New(variant_count);
    for (Py_ssize_t index = 0; names && index < variant_count; index++) {
        PyObject *name = PyUnicode_FromString(variants[index].name);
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

static int has_valid_sizes(const Py_buffer *buffers) {
    Py_ssize_t image_count = buffers[LOWER_BOUNDS].len;
    if (!has_valid_rows(&buffers[VOTES], &buffers[TABLES], image_count)) return 0;
    Py_ssize_t site_count = buffers[VOTES].shape[0];
    const int32_t *rows = buffers[ROWS].buf;
    for (size_t index = 0; index < buffers[ROWS].len / sizeof(int32_t); index++) {
        if (rows[index] < 0 || rows[index] >= site_count) return 0;
    }
    return buffers[WEIGHTS].len == buffers[ROWS].len && buffers[UPPER_BOUNDS].len == image_count &&
           buffers[OUTPUT].len == OUTPUT_COUNT * image_count * (Py_ssize_t)sizeof(int32_t);
}

static PyObject *run_variant(Py_ssize_t variant_index, const Py_buffer *buffers) {
    if (variant_index < 0 || variant_index >= variant_count || !has_valid_sizes(buffers)) {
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
        .image_count = buffers[LOWER_BOUNDS].len,
        .is_packed = buffers[TABLES].len == buffers[VOTES].shape[0] * PACKED_TABLE_SIZE,
    };
    Py_BEGIN_ALLOW_THREADS
    variants[variant_index].run(&job);
    Py_END_ALLOW_THREADS
    Py_RETURN_NONE;
}

static PyObject *add_clipped_sums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t variant_index;
    PyObject *votes, *result = NULL;
    Py_buffer buffers[BUFFER_COUNT] = {0};
    if (!PyArg_ParseTuple(arguments, "nOy*y*y*y*y*w*", &variant_index, &votes, &buffers[TABLES],
                          &buffers[ROWS], &buffers[WEIGHTS], &buffers[LOWER_BOUNDS],
                          &buffers[UPPER_BOUNDS], &buffers[OUTPUT])) {
        return NULL;
    }
    if (PyObject_GetBuffer(votes, &buffers[VOTES], PyBUF_STRIDES) == 0) {
        result = run_variant(variant_index, buffers);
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
            tables.len == pairs.shape[0] * PACKED_TABLE_SIZE &&
            output.len == pairs.shape[0] * image_count) {
            Py_BEGIN_ALLOW_THREADS
            for (Py_ssize_t row = 0; row < pairs.shape[0]; row++) {
                const uint8_t *votes = (uint8_t *)pairs.buf + row * pairs.strides[0];
                variants[0].unpack((uint8_t *)tables.buf + row * PACKED_TABLE_SIZE, votes, votes,
                                   (uint8_t *)output.buf + row * image_count, image_count);
            }
            Py_END_ALLOW_THREADS
            result = Py_NewRef(Py_None);
        } else {
            PyErr_Format(PyExc_ValueError, "expected uint8 pairs [row, pair], 16 table entries per "
                                           "row, and image_count output bytes per row");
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
