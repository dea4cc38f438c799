/* What the modules of the site statistics share.
 *
 * Their loops are plain C that the compiler vectorizes once per instruction set. No product is
 * fused with a sum, so all variants give the bits that NumPy gives. */
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

#if defined(__clang__)
#pragma STDC FP_CONTRACT OFF
#else
#pragma GCC optimize("fp-contract=off", "no-trapping-math")
#endif

#if defined(__x86_64__) && defined(__GLIBC__)
#define CLONED __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define CLONED
#endif

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define COUNT_ITEMS(buffer, type) ((buffer)->len / (Py_ssize_t)sizeof(type))

static PyObject *finish_call(Py_buffer *buffers, size_t buffer_count, int is_valid) {
    for (size_t index = 0; index < buffer_count; index++) PyBuffer_Release(&buffers[index]);
    if (!is_valid) return PyErr_Format(PyExc_ValueError, "expected arrays of matching sizes");
    Py_RETURN_NONE;
}
