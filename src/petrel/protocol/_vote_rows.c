/* What a gateway does to every row of 4-bit votes. tests/protocol/test_vote_rows.py has the NumPy
 * references, which move or compare one byte at a time. */
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { RANGE_SIZE = 4, ABSTENTION = 15, TILE_SIZE = 16, COUNT_STEP = 4096 };

typedef uint8_t Line __attribute__((vector_size(TILE_SIZE)));

#if defined(__clang__) || __GNUC__ >= 12
#define SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (Line){__VA_ARGS__})
#endif

/* Four perfect shuffles of the lines transpose a tile. */
static inline void transpose_tile(Line *lines) {
#pragma GCC unroll 4
    for (int pass = 0; pass < 4; pass++) {
        Line shuffled[TILE_SIZE];
#pragma GCC unroll 8
        for (int i = 0; i < TILE_SIZE / 2; i++) {
            Line a = lines[i], b = lines[i + TILE_SIZE / 2];
            shuffled[2 * i] = SHUFFLE(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
            shuffled[2 * i + 1] =
                SHUFFLE(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
        }
        memcpy(lines, shuffled, sizeof shuffled);
    }
}

static void transpose_bytes(const uint8_t *source, const int64_t *row_indices,
                            Py_ssize_t column_count, uint8_t *rows, Py_ssize_t row_size) {
    /* A tile reads past its last column, so the last TILE_SIZE lines are copied by bytes. */
    Py_ssize_t start = 0;
    for (; start + 2 * TILE_SIZE <= row_size; start += TILE_SIZE) {
        for (Py_ssize_t first = 0; first < column_count; first += TILE_SIZE) {
            Line lines[TILE_SIZE];
            for (int i = 0; i < TILE_SIZE; i++)
                memcpy(&lines[i], source + (start + i) * column_count + first, TILE_SIZE);
            transpose_tile(lines);
            for (Py_ssize_t i = 0; i < Py_MIN(TILE_SIZE, column_count - first); i++)
                memcpy(rows + row_indices[first + i] * row_size + start, &lines[i], TILE_SIZE);
        }
    }
    for (; start < row_size; start++)
        for (Py_ssize_t column = 0; column < column_count; column++)
            rows[row_indices[column] * row_size + start] = source[start * column_count + column];
}

static int64_t count_row(const uint8_t *pairs, Py_ssize_t image_count) {
    Py_ssize_t pair_count = image_count / 2;
    int64_t count = image_count % 2 && (pairs[pair_count] & 0xF) != ABSTENTION;
    for (Py_ssize_t start = 0; start < pair_count; start += COUNT_STEP) {
        uint16_t part = 0;
        for (Py_ssize_t i = start; i < Py_MIN(start + COUNT_STEP, pair_count); i++)
            part += (uint8_t)(((pairs[i] & 0xF) != ABSTENTION) + (pairs[i] < ABSTENTION << 4));
        count += part;
    }
    return count;
}

static int are_below(const Py_buffer *indices, Py_ssize_t stop) {
    for (Py_ssize_t i = 0; i < indices->len / 8; i++)
        if (((int64_t *)indices->buf)[i] < 0 || ((int64_t *)indices->buf)[i] >= stop) return 0;
    return indices->len % 8 == 0;
}

static PyObject *finish_call(int is_valid, Py_buffer *buffers, int count, const char *expectation) {
    for (int i = 0; i < count; i++) PyBuffer_Release(&buffers[i]);
    return is_valid ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "%s", expectation);
}

static PyObject *fill_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[3], *source = buffers, *indices = buffers + 1, *rows = buffers + 2;
    Py_ssize_t row_size;
    if (!PyArg_ParseTuple(arguments, "y*y*w*n", source, indices, rows, &row_size)) return NULL;
    Py_ssize_t column_count = indices->len / 8;
    int is_valid = row_size > 0 && are_below(indices, rows->len / row_size) &&
                   source->len == row_size * column_count;
    if (is_valid) transpose_bytes(source->buf, indices->buf, column_count, rows->buf, row_size);
    return finish_call(is_valid, buffers, 3,
                       "expected source [row_size, column], and an int64 row index per column");
}

static PyObject *add_vote_counts(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[2], *rows = buffers, *counts = buffers + 1;
    Py_ssize_t image_count;
    if (!PyArg_ParseTuple(arguments, "y*nw*", rows, &image_count, counts)) return NULL;
    Py_ssize_t row_count = counts->len / 8, row_size = RANGE_SIZE + (image_count + 1) / 2;
    int is_valid = image_count >= 0 && rows->len == row_count * row_size;
    for (Py_ssize_t row = 0; is_valid && row < row_count; row++)
        ((int64_t *)counts->buf)[row] +=
            count_row((uint8_t *)rows->buf + row * row_size + RANGE_SIZE, image_count);
    return finish_call(is_valid, buffers, 2,
                       "expected rows of image_count votes, and an int64 count per row");
}

static PyObject *fill_selection(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[3], *rows = buffers, *indices = buffers + 1, *selection = buffers + 2;
    Py_ssize_t row_size;
    if (!PyArg_ParseTuple(arguments, "y*ny*w*", rows, &row_size, indices, selection)) return NULL;
    Py_ssize_t index_count = indices->len / 8;
    const int64_t *images = indices->buf;
    int is_valid = row_size >= RANGE_SIZE && are_below(indices, 2 * (row_size - RANGE_SIZE)) &&
                   selection->len == rows->len / row_size * (RANGE_SIZE + index_count);
    for (Py_ssize_t row = 0; is_valid && row < rows->len / row_size; row++) {
        const uint8_t *source = (uint8_t *)rows->buf + row * row_size, *pairs = source + RANGE_SIZE;
        uint8_t *target = (uint8_t *)selection->buf + row * (RANGE_SIZE + index_count);
        memcpy(target, source, RANGE_SIZE);
        for (Py_ssize_t i = 0; i < index_count; i++)
            target[RANGE_SIZE + i] = pairs[images[i] >> 1] >> (images[i] & 1) * 4 & 0xF;
    }
    return finish_call(is_valid, buffers, 3,
                       "expected int64 image indices within row_size, and per row an output of "
                       "the range and one byte per index");
}

static PyMethodDef methods[] = {{"fill_rows", fill_rows, METH_VARARGS, NULL},
                                {"add_vote_counts", add_vote_counts, METH_VARARGS, NULL},
                                {"fill_selection", fill_selection, METH_VARARGS, NULL},
                                {0}};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_vote_rows", .m_methods = methods};

PyMODINIT_FUNC PyInit__vote_rows(void) { return PyModule_Create(&module); }
