/* The Python binding of the trimmed-sum kernel, and its run-time choice of instruction set. */
#include <Python.h>
#include <stdlib.h>

#include "_trimmed_sum_kernel.h"

typedef struct {
    const char *name;
    void (*run)(const Job *job);
} Variant;

static Variant variants[3]; /* Those that this CPU supports, fastest first. */
static Py_ssize_t variant_count;

static void detect_variants(void) {
    variant_count = 0;
#if defined(__x86_64__)
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
        __builtin_cpu_supports("avx512vbmi")) {
        variants[variant_count++] = (Variant){"avx512", run_avx512};
    }
    if (__builtin_cpu_supports("avx2")) variants[variant_count++] = (Variant){"avx2", run_avx2};
#endif
    variants[variant_count++] = (Variant){"portable", run_portable};
}

static PyObject *list_variants(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(arguments)) {
    PyObject *names = PyList_New(variant_count);
    for (Py_ssize_t index = 0; names && index < variant_count; index++) {
        PyObject *name = PyUnicode_FromString(variants[index].name);
        if (!name || PyList_SetItem(names, index, name) < 0) Py_CLEAR(names);
    }
    return names;
}

enum { VOTES, IS_ELIGIBLE, TABLES, TRIM_COUNTS, LOWER_BOUNDS, UPPER_BOUNDS, SUMS, VOTE_COUNTS };

static int has_valid_sizes(const Py_buffer *buffers) {
    const Py_buffer *votes = &buffers[VOTES];
    if (votes->ndim != 2 || votes->itemsize != 1) return 0;
    Py_ssize_t site_count = votes->shape[0], image_count = votes->shape[1];
    Py_ssize_t count_size = sizeof(int32_t);
    return (votes->strides[1] == 1 || image_count <= 1) && site_count <= MAX_SITE_COUNT &&
           buffers[IS_ELIGIBLE].len == site_count &&
           buffers[TABLES].len == site_count * TABLE_SIZE &&
           buffers[TRIM_COUNTS].len == (site_count + 1) * count_size &&
           buffers[LOWER_BOUNDS].len == image_count && buffers[UPPER_BOUNDS].len == image_count &&
           buffers[SUMS].len == image_count * count_size &&
           buffers[VOTE_COUNTS].len == image_count * count_size;
}

static PyObject *run_variant(Py_ssize_t variant_index, const Py_buffer *buffers) {
    if (variant_index < 0 || variant_index >= variant_count || !has_valid_sizes(buffers)) {
        return PyErr_Format(PyExc_ValueError,
                            "expected variant_index < %zd, uint8 votes [site <= %d, image] with "
                            "contiguous images, and other arrays of matching size",
                            variant_count, MAX_SITE_COUNT);
    }
    Job job = {
        .votes = buffers[VOTES].buf,
        .is_eligible = buffers[IS_ELIGIBLE].buf,
        .tables = buffers[TABLES].buf,
        .trim_counts = buffers[TRIM_COUNTS].buf,
        .lower_bounds = buffers[LOWER_BOUNDS].buf,
        .upper_bounds = buffers[UPPER_BOUNDS].buf,
        .sums = buffers[SUMS].buf,
        .vote_counts = buffers[VOTE_COUNTS].buf,
        .site_stride = buffers[VOTES].strides[0],
        .site_count = buffers[VOTES].shape[0],
        .image_count = buffers[VOTES].shape[1],
    };
    for (size_t site = 0; site < job.site_count; site++) {
        job.eligible_count += job.is_eligible[site] != 0;
    }
    job.tiles = aligned_alloc(sizeof(Row), TILES_PER_BATCH * (job.site_count + 1) * sizeof(Row));
    if (!job.tiles) return PyErr_NoMemory();
    Py_BEGIN_ALLOW_THREADS
    variants[variant_index].run(&job);
    Py_END_ALLOW_THREADS
    free(job.tiles);
    Py_RETURN_NONE;
}

static PyObject *fill_trimmed_sums(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t variant_index;
    PyObject *votes, *result = NULL;
    Py_buffer buffers[VOTE_COUNTS + 1] = {0};
    if (!PyArg_ParseTuple(arguments, "nOy*y*y*y*y*w*w*", &variant_index, &votes,
                          &buffers[IS_ELIGIBLE], &buffers[TABLES], &buffers[TRIM_COUNTS],
                          &buffers[LOWER_BOUNDS], &buffers[UPPER_BOUNDS], &buffers[SUMS],
                          &buffers[VOTE_COUNTS])) {
        return NULL;
    }
    if (PyObject_GetBuffer(votes, &buffers[VOTES], PyBUF_STRIDES) == 0) {
        result = run_variant(variant_index, buffers);
    }
    for (size_t index = 0; index <= VOTE_COUNTS; index++) PyBuffer_Release(&buffers[index]);
    return result;
}

static PyMethodDef methods[] = {
    {"list_variants", list_variants, METH_NOARGS, NULL},
    {"fill_trimmed_sums", fill_trimmed_sums, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_trimmed_sum", .m_methods = methods};

PyMODINIT_FUNC PyInit__trimmed_sum(void) {
    detect_variants();
    return PyModule_Create(&module);
}
