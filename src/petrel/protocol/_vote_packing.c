/* float16 probabilities to 4-bit votes. petrel.protocol.votes.pack_votes is the reference.
 *
 * NumPy needs a pass over memory for each threshold, and one more to transpose a request body. */
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { THRESHOLD_COUNT = 15, BLOCK_IMAGE_COUNT = 512, SIGN_MASK = 0x7FFF };

#if defined(__x86_64__) && defined(__GLIBC__)
__attribute__((target_clones("avx2", "default")))
#endif
static void pack_block(const char *values, Py_ssize_t stride, Py_ssize_t count,
                       const int16_t *restrict thresholds, uint8_t *restrict pairs) {
    int16_t patterns[BLOCK_IMAGE_COUNT];
    uint16_t votes[BLOCK_IMAGE_COUNT + 1];
    /* Values in a request body may start at an odd address. */
    if (stride == sizeof(int16_t)) {
        memcpy(patterns, values, count * sizeof(int16_t));
    } else {
#pragma GCC unroll 8
        for (Py_ssize_t i = 0; i < count; i++) memcpy(&patterns[i], values + i * stride, 2);
    }
    for (Py_ssize_t i = 0; i < count; i++) {
        int16_t pattern = patterns[i] & SIGN_MASK;
        uint16_t vote = THRESHOLD_COUNT;
        for (int k = 0; k < THRESHOLD_COUNT; k++) vote -= pattern < thresholds[k];
        votes[i] = vote;
    }
    votes[count] = 0;
    for (Py_ssize_t i = 0; i < (count + 1) / 2; i++) pairs[i] = votes[2 * i] | votes[2 * i + 1] << 4;
}

/* With interleaved rows, a block of images stays in the cache while each row is read. */
static void pack_rows(const Py_buffer *values, const int16_t *thresholds, uint8_t *pairs) {
    Py_ssize_t image_count = values->shape[1], stride = values->strides[1];
    Py_ssize_t step = stride == sizeof(int16_t) ? image_count : BLOCK_IMAGE_COUNT;
    for (Py_ssize_t first = 0; first < image_count; first += step) {
        for (Py_ssize_t row = 0; row < values->shape[0]; row++) {
            const char *source = (const char *)values->buf + row * values->strides[0];
            for (Py_ssize_t start = first; start < first + step; start += BLOCK_IMAGE_COUNT) {
                pack_block(source + start * stride, stride,
                           Py_MIN(BLOCK_IMAGE_COUNT, image_count - start),
                           thresholds + row * THRESHOLD_COUNT,
                           pairs + row * ((image_count + 1) / 2) + start / 2);
            }
        }
    }
}

static PyObject *fill_pairs(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *source, *result = NULL;
    Py_buffer values = {0}, thresholds, pairs;
    if (!PyArg_ParseTuple(arguments, "Oy*w*", &source, &thresholds, &pairs)) return NULL;
    if (PyObject_GetBuffer(source, &values, PyBUF_STRIDES) == 0) {
        if (values.ndim == 2 && values.itemsize == sizeof(int16_t) &&
            thresholds.len == values.shape[0] * THRESHOLD_COUNT * values.itemsize &&
            pairs.len == values.shape[0] * ((values.shape[1] + 1) / 2)) {
            Py_BEGIN_ALLOW_THREADS
            pack_rows(&values, thresholds.buf, pairs.buf);
            Py_END_ALLOW_THREADS
            result = Py_NewRef(Py_None);
        } else {
            PyErr_Format(PyExc_ValueError, "expected float16 values [row, image], 15 thresholds "
                                           "per row, and one output byte per pair of images");
        }
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&thresholds);
    PyBuffer_Release(&pairs);
    return result;
}

static PyMethodDef methods[] = {{"fill_pairs", fill_pairs, METH_VARARGS, NULL}, {0}};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_vote_packing",
                             .m_methods = methods};

PyMODINIT_FUNC PyInit__vote_packing(void) { return PyModule_Create(&module); }
