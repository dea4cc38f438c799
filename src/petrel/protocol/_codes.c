/* Table look-ups between float16 probabilities and logit codes. _codes.pyi states the contracts.
 *
 * NumPy widens every index to 64 bits before a look-up, and transposes in a pass of its own.
 */
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum {
    ENCODING_TABLE_BYTES = 65536 * sizeof(uint16_t),
    ROWS_PER_BLOCK = 256, /* A block stays in the L1 cache while its columns are read. */
};

/* Values in a request body may start at an odd address. */
static inline uint16_t load_uint16(const uint8_t *array, size_t index) {
    uint16_t value;
    memcpy(&value, array + index * sizeof value, sizeof value);
    return value;
}

static unsigned encode_transposed(const uint8_t *values, size_t row_count, size_t column_count,
                                  const uint8_t *table, uint8_t *restrict codes) {
    unsigned combined_entries = 0;
    for (size_t start = 0; start < row_count; start += ROWS_PER_BLOCK) {
        size_t stop = Py_MIN(start + ROWS_PER_BLOCK, row_count);
        for (size_t column = 0; column < column_count; column++) {
#pragma GCC unroll 8
            for (size_t row = start; row < stop; row++) {
                unsigned entry = load_uint16(table, load_uint16(values, row * column_count + column));
                combined_entries |= entry;
                codes[column * row_count + row] = (uint8_t)entry;
            }
        }
    }
    return combined_entries;
}

static PyObject *fill_codes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer values, table, codes;
    Py_ssize_t column_count;
    if (!PyArg_ParseTuple(arguments, "y*ny*w*", &values, &column_count, &table, &codes)) return NULL;
    int has_valid_sizes = values.len == 2 * codes.len && table.len == ENCODING_TABLE_BYTES;
    unsigned combined_entries = 0;
    if (has_valid_sizes && column_count > 0) {
        Py_BEGIN_ALLOW_THREADS
        combined_entries = encode_transposed(values.buf, codes.len / column_count, column_count,
                                             table.buf, codes.buf);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&table);
    PyBuffer_Release(&codes);
    if (has_valid_sizes) return PyLong_FromUnsignedLong(combined_entries);
    return PyErr_Format(PyExc_ValueError, "expected one 16-bit value per code, and 65536 entries");
}

static void decode(const uint8_t *codes, size_t count, const uint8_t *table,
                   uint16_t *restrict values) {
#pragma GCC unroll 8
    for (size_t index = 0; index < count; index++) values[index] = load_uint16(table, codes[index]);
}

static PyObject *fill_values(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer codes, table, values;
    if (!PyArg_ParseTuple(arguments, "y*y*w*", &codes, &table, &values)) return NULL;
    int has_valid_sizes = values.len == 2 * codes.len && table.len == 256 * sizeof(uint16_t);
    if (has_valid_sizes) {
        Py_BEGIN_ALLOW_THREADS
        decode(codes.buf, codes.len, table.buf, values.buf);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&codes);
    PyBuffer_Release(&table);
    PyBuffer_Release(&values);
    if (has_valid_sizes) Py_RETURN_NONE;
    return PyErr_Format(PyExc_ValueError, "expected one 8-bit code per value, and 256 entries");
}

static PyMethodDef methods[] = {
    {"fill_codes", fill_codes, METH_VARARGS, NULL},
    {"fill_values", fill_values, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_codes", .m_methods = methods};

PyMODINIT_FUNC PyInit__codes(void) { return PyModule_Create(&module); }
