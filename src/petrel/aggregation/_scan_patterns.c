/* The elementwise steps of the collusion scan, which take NumPy 20 passes over each block.
 *
 * Matrices are [site, image], and every sum runs over the sites of one image, so the loops
 * vectorize without reordering. tests/aggregation/test_scan_patterns.py has the references. */
#include <Python.h>
#include <math.h>
#include <stdint.h>

enum { BLOCK_IMAGE_COUNT = 256 };
static const float EPSILON = 1e-6f;

#if defined(__x86_64__) && defined(__GLIBC__)
#define VECTORIZED __attribute__((target_clones("avx2", "default")))
#else
#define VECTORIZED
#endif

typedef struct {
    float gain, offset, inverse_deviation, weight;
} Site;

static inline float clip(float value, float limit) {
    value = value < limit ? value : limit;
    return value > -limit ? value : -limit;
}

/* Rows have `stride` images, of which this reads and writes the first `count`. */
VECTORIZED static void fill_block(const uint8_t *restrict votes, const Site *restrict sites,
                                  Py_ssize_t site_count, Py_ssize_t stride, Py_ssize_t count,
                                  float min_deviation, float limit, float *restrict patterns,
                                  float *restrict mask) {
    float means[BLOCK_IMAGE_COUNT] = {0}, weights[BLOCK_IMAGE_COUNT] = {0};
    float scales[BLOCK_IMAGE_COUNT] = {0}, counts[BLOCK_IMAGE_COUNT] = {0};
    for (Py_ssize_t row = 0; row < site_count; row++) {
        for (Py_ssize_t i = 0, cell = row * stride; i < count; i++, cell++) {
            mask[cell] = 1 - ((votes[cell] + 1) >> 8); /* 0 for NAN_CODE, without a branch. */
            patterns[cell] = votes[cell] * sites[row].gain + sites[row].offset;
            means[i] += sites[row].weight * mask[cell] * patterns[cell];
            weights[i] += sites[row].weight * mask[cell];
        }
    }
    for (Py_ssize_t i = 0; i < count; i++) means[i] /= weights[i] + EPSILON;
    for (Py_ssize_t row = 0; row < site_count; row++) {
        for (Py_ssize_t i = 0, cell = row * stride; i < count; i++, cell++) {
            patterns[cell] = (patterns[cell] - means[i]) * mask[cell] * sites[row].inverse_deviation;
            scales[i] += patterns[cell] * patterns[cell];
            counts[i] += mask[cell];
        }
    }
    for (Py_ssize_t i = 0; i < count; i++) {
        scales[i] = 1 / sqrtf(scales[i] / (counts[i] + EPSILON) + min_deviation * min_deviation);
    }
    for (Py_ssize_t row = 0; row < site_count; row++) {
        for (Py_ssize_t i = 0, cell = row * stride; i < count; i++, cell++) {
            patterns[cell] = clip(patterns[cell] * scales[i], limit);
        }
    }
}

VECTORIZED static void add_cubes(const float *restrict values, const float *restrict scales,
                                 Py_ssize_t site_count, Py_ssize_t image_count, float limit,
                                 float *restrict sums) {
    for (Py_ssize_t row = 0; row < site_count; row++) {
        for (Py_ssize_t i = 0; i < image_count; i++) {
            float value = clip(values[row * image_count + i] * scales[i], limit);
            sums[i] += value * value * value;
        }
    }
}

static PyObject *fill_patterns(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer votes, sites, output;
    float min_deviation, limit;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(arguments, "y*y*ffw*", &votes, &sites, &min_deviation, &limit, &output)) {
        return NULL;
    }
    Py_ssize_t site_count = sites.len / sizeof(Site);
    if (site_count && votes.len % site_count == 0 &&
        output.len == 2 * votes.len * (Py_ssize_t)sizeof(float)) {
        Py_ssize_t image_count = votes.len / site_count;
        Py_BEGIN_ALLOW_THREADS
        for (Py_ssize_t start = 0; start < image_count; start += BLOCK_IMAGE_COUNT) {
            float *patterns = (float *)output.buf + start;
            fill_block((uint8_t *)votes.buf + start, sites.buf, site_count, image_count,
                       Py_MIN(BLOCK_IMAGE_COUNT, image_count - start), min_deviation, limit,
                       patterns, patterns + votes.len);
        }
        Py_END_ALLOW_THREADS
        result = Py_NewRef(Py_None);
    } else {
        PyErr_Format(PyExc_ValueError, "expected uint8 votes [site, image], float32 sites "
                                       "[site, 4], and a float32 output [2, site, image]");
    }
    PyBuffer_Release(&votes);
    PyBuffer_Release(&sites);
    PyBuffer_Release(&output);
    return result;
}

static PyObject *add_clipped_cubes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer values, scales, sums;
    float limit;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(arguments, "y*y*fw*", &values, &scales, &limit, &sums)) return NULL;
    if (sums.len == scales.len && values.len % Py_MAX(sums.len, 1) == 0) {
        add_cubes(values.buf, scales.buf, values.len / Py_MAX(sums.len, 1),
                  sums.len / sizeof(float), limit, sums.buf);
        result = Py_NewRef(Py_None);
    } else {
        PyErr_Format(PyExc_ValueError, "expected float32 values [site, image], scales [image] "
                                       "and sums [image]");
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&scales);
    PyBuffer_Release(&sums);
    return result;
}

static PyMethodDef methods[] = {
    {"fill_patterns", fill_patterns, METH_VARARGS, NULL},
    {"add_clipped_cubes", add_clipped_cubes, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_scan_patterns",
                             .m_methods = methods};

PyMODINIT_FUNC PyInit__scan_patterns(void) { return PyModule_Create(&module); }
