/* The collusion scan's steps over all images: their patterns and scores, and a selection's votes.
 *
 * All steps of a few images run within the L1 cache. collusion_scan/patterns.py and selection.py
 * document the arguments, and tests/aggregation/test_scan_patterns.py has the references. */
#include <Python.h>
#include <float.h>
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { NAN_CODE = 255, CRITERION_COUNT = 4, MAX_PROJECTION_COUNT = 64, PANEL_ROW_COUNT = 8 };
enum { STRIP_IMAGE_COUNT = 64, MAX_VECTOR_SIZE = 64, PACKED_TABLE_SIZE = 16 };
static const float EPSILON = 1e-6f;
/* Both vectors of a dot product are scaled to this norm, so no int16 term or int32 sum overflows. */
static const float FIXED_POINT_NORM = 32000;

typedef struct {
    float gain, offset, inverse_deviation, weight;
} Site;

typedef union {
    float value;
    int16_t terms[2];
    int32_t pair;
} Coefficient;

typedef struct {
    const float *values;
    Py_ssize_t row_count, column_count;
    Coefficient *packed;
    float *units; /* [row]: the value of a coefficient of 1. */
} Matrix;

typedef struct {
    const uint8_t *votes;
    const Site *sites;
    Py_ssize_t site_count, image_count;
    float min_deviation, max_pattern, *output;
    const float *scales; /* If NULL, the output is the patterns and the matrices are empty. */
    Matrix analysis, synthesis, directions;
    int extreme_group_count;
    float max_skew_deviations;
    uint8_t *strip;          /* [site, STRIP_IMAGE_COUNT] */
    void *values, *operands; /* One vector per site. */
} Job;

/* Rows whose distance is a power of two would evict each other from the cache. */
static inline void copy_strip(const Job *job, Py_ssize_t first) {
    Py_ssize_t count = job->image_count - first;
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        const uint8_t *source = job->votes + row * job->image_count + first;
        uint8_t *target = job->strip + row * STRIP_IMAGE_COUNT;
        if (count >= STRIP_IMAGE_COUNT) memcpy(target, source, STRIP_IMAGE_COUNT);
        else memcpy(target, source, count);
    }
}

#define KERNEL_HEADER "_scan_scores_kernel.h"
#include "_variants.h"

static PyObject *run_variant(Py_ssize_t variant_index, Job *job) {
    Matrix *matrices[] = {&job->analysis, &job->synthesis, &job->directions};
    size_t row_count = Py_MAX(job->site_count, MAX_PROJECTION_COUNT) + PANEL_ROW_COUNT;
    size_t array_size = row_count * MAX_VECTOR_SIZE;
    size_t matrix_size = job->scales ? row_count * (MAX_PROJECTION_COUNT + 1) * sizeof(float) : 0;
    uint8_t *memory = calloc(MAX_VECTOR_SIZE + 3 * (array_size + matrix_size), 1);
    if (!memory) return PyErr_NoMemory();
    job->strip = memory + -(uintptr_t)memory % MAX_VECTOR_SIZE;
    job->values = job->strip + array_size;
    job->operands = job->strip + 2 * array_size;
    for (int i = 0; job->scales && i < 3; i++) {
        matrices[i]->units = (float *)(job->strip + 3 * array_size + i * matrix_size);
        matrices[i]->packed = (Coefficient *)(matrices[i]->units + row_count);
    }
    Py_BEGIN_ALLOW_THREADS
    SELECT_VARIANT(run_job, variant_index)(job);
    Py_END_ALLOW_THREADS
    free(memory);
    Py_RETURN_NONE;
}

static int has_float_count(const Py_buffer *buffer, Py_ssize_t count) {
    return buffer->len == count * (Py_ssize_t)sizeof(float);
}

static PyObject *fill_patterns_or_scores(PyObject *Py_UNUSED(module), PyObject *arguments) {
    enum { VOTES, SITES, OUTPUT, SCALES, ANALYSIS, SYNTHESIS, DIRECTIONS, BUFFER_COUNT };
    Py_buffer buffers[BUFFER_COUNT] = {0};
    Py_ssize_t variant_index;
    PyObject *result = NULL;
    Job job = {0};
    if (!PyArg_ParseTuple(arguments, "ny*y*ffw*|y*y*y*y*if", &variant_index, &buffers[VOTES],
                          &buffers[SITES], &job.min_deviation, &job.max_pattern, &buffers[OUTPUT],
                          &buffers[SCALES], &buffers[ANALYSIS], &buffers[SYNTHESIS],
                          &buffers[DIRECTIONS], &job.extreme_group_count,
                          &job.max_skew_deviations)) {
        return NULL;
    }
    job.votes = buffers[VOTES].buf, job.sites = buffers[SITES].buf;
    job.output = buffers[OUTPUT].buf, job.scales = buffers[SCALES].buf;
    Py_ssize_t site_count = job.site_count = Py_MAX(buffers[SITES].len / sizeof(Site), 1);
    Py_ssize_t factor_count = buffers[ANALYSIS].len / sizeof(float) / site_count;
    Py_ssize_t group_count = buffers[DIRECTIONS].len / sizeof(float) / site_count;
    Py_ssize_t result_count = job.scales ? CRITERION_COUNT + 1 : site_count;
    job.image_count = buffers[VOTES].len / site_count;
    job.analysis = (Matrix){buffers[ANALYSIS].buf, factor_count, site_count};
    job.synthesis = (Matrix){buffers[SYNTHESIS].buf, factor_count ? site_count : 0, factor_count};
    job.directions = (Matrix){buffers[DIRECTIONS].buf, group_count, site_count};
    if (variant_index >= 0 && variant_index < variant_count &&
        buffers[VOTES].len % site_count == 0 && has_float_count(&buffers[SITES], 4 * site_count) &&
        has_float_count(&buffers[OUTPUT], result_count * job.image_count) &&
        has_float_count(&buffers[SCALES], job.scales ? site_count : 0) &&
        has_float_count(&buffers[SYNTHESIS], site_count * factor_count) &&
        Py_MAX(factor_count, group_count) <= MAX_PROJECTION_COUNT) {
        result = run_variant(variant_index, &job);
    } else {
        PyErr_Format(PyExc_ValueError,
                     "expected uint8 votes [site, image], float32 arrays of matching size, at most "
                     "%d factors and groups, and variant_index < %zd",
                     MAX_PROJECTION_COUNT, variant_count);
    }
    for (int index = 0; index < BUFFER_COUNT; index++) PyBuffer_Release(&buffers[index]);
    return result;
}

static int has_indices_below(const Py_buffer *buffer, Py_ssize_t stop) {
    const Py_ssize_t *indices = buffer->buf;
    for (size_t i = 0; i < buffer->len / sizeof(*indices); i++) {
        if (indices[i] < 0 || indices[i] >= stop) return 0;
    }
    return 1;
}

/* Eight rows at a time give one 8-byte store per image. */
static void gather_votes(const Py_buffer *pairs, const uint8_t *tables, const Py_ssize_t *rows,
                         Py_ssize_t row_count, const size_t *images, Py_ssize_t image_count,
                         uint8_t *restrict output) {
    for (Py_ssize_t first = 0; first < row_count; first += 8) {
        const uint8_t *sources[16];
        uint8_t entries[8][PACKED_TABLE_SIZE] = {0}, votes[8];
        Py_ssize_t count = Py_MIN(8, row_count - first);
        memcpy(entries, tables + first * PACKED_TABLE_SIZE, count * PACKED_TABLE_SIZE);
        for (int k = 0; k < 16; k++) {
            Py_ssize_t row = rows[Py_MIN(first + k, row_count - 1)];
            sources[k] = (uint8_t *)pairs->buf + row * pairs->strides[0];
        }
        for (Py_ssize_t i = 0; i < image_count; i++) {
            size_t offset = images[i] / 2, shift = images[i] % 2 * 4;
            __builtin_prefetch(sources[8 + (i & 7)] + offset);
            for (int k = 0; k < 8; k++) votes[k] = entries[k][sources[k][offset] >> shift & 15];
            if (count == 8) memcpy(output + i * row_count + first, votes, 8);
            else memcpy(output + i * row_count + first, votes, count);
        }
    }
}

static PyObject *fill_selected_votes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    enum { PAIRS, TABLES, ROWS, IMAGES, OUTPUT, BUFFER_COUNT };
    Py_buffer buffers[BUFFER_COUNT] = {0}, *pairs = &buffers[PAIRS];
    PyObject *source, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "Oy*y*y*w*", &source, &buffers[TABLES], &buffers[ROWS],
                          &buffers[IMAGES], &buffers[OUTPUT])) {
        return NULL;
    }
    Py_ssize_t row_count = buffers[ROWS].len / sizeof(Py_ssize_t);
    Py_ssize_t image_count = buffers[IMAGES].len / sizeof(Py_ssize_t);
    if (PyObject_GetBuffer(source, pairs, PyBUF_STRIDES) == 0) {
        if (pairs->ndim == 2 && (pairs->strides[1] == 1 || pairs->shape[1] <= 1) &&
            has_indices_below(&buffers[ROWS], pairs->shape[0]) &&
            has_indices_below(&buffers[IMAGES], 2 * pairs->shape[1]) &&
            buffers[TABLES].len == row_count * PACKED_TABLE_SIZE &&
            buffers[OUTPUT].len == row_count * image_count) {
            gather_votes(pairs, buffers[TABLES].buf, buffers[ROWS].buf, row_count,
                         buffers[IMAGES].buf, image_count, buffers[OUTPUT].buf);
            result = Py_NewRef(Py_None);
        } else {
            PyErr_Format(PyExc_ValueError, "expected uint8 pairs [site, pair], rows and images "
                                           "within them, and other arrays of matching size");
        }
    }
    for (int index = 0; index < BUFFER_COUNT; index++) PyBuffer_Release(&buffers[index]);
    return result;
}

static PyMethodDef methods[] = {
    {"fill_patterns_or_scores", fill_patterns_or_scores, METH_VARARGS, NULL},
    {"fill_selected_votes", fill_selected_votes, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_scan_patterns",
                             .m_methods = methods};

PyMODINIT_FUNC PyInit__scan_patterns(void) {
    detect_variants();
    return PyModule_Create(&module);
}
