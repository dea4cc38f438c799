/* Applying one section of a patch. _patch_sections.pyi states the contract.
 *
 * It touches only the cells that change, where NumPy makes about ten passes over all of them.
 */
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { NIBBLE_BIAS = 8, WORD_BITS = 64 };

typedef struct {
    Py_buffer cells, permutation, bitmap, packed;
    Py_ssize_t offset, cell_count;
} Section;

static inline uint64_t swap_bits(uint64_t word, uint64_t mask, int distance) {
    return (word & mask) << distance | (word >> distance & mask);
}

/* Returns the bits of the cells from `start`, the first one lowest, and 0 after the last cell. */
static inline uint64_t load_word(const uint8_t *bitmap, size_t start, size_t cell_count) {
    uint64_t word = 0;
    size_t bit_count = Py_MIN(cell_count - start, WORD_BITS);
    if (bit_count == WORD_BITS) memcpy(&word, bitmap + start / 8, sizeof word);
    else memcpy(&word, bitmap + start / 8, (bit_count + 7) / 8);
    if (__BYTE_ORDER__ == __ORDER_BIG_ENDIAN__) word = __builtin_bswap64(word);
    word = swap_bits(word, 0x5555555555555555, 1);
    word = swap_bits(word, 0x3333333333333333, 2);
    return swap_bits(word, 0x0F0F0F0F0F0F0F0F, 4) & UINT64_MAX >> (WORD_BITS - bit_count);
}

static int apply(const Section *section) {
    const uint8_t *bitmap = section->bitmap.buf, *pairs = section->packed.buf;
    const uint8_t *permutation = section->permutation.buf;
    uint8_t *cells = section->cells.buf;
    size_t cell_count = section->cell_count, offset = section->offset, change_count = 0;
    size_t finding_count = section->permutation.len, packed_size = section->packed.len;
    size_t image_count = section->cells.len / finding_count;
    for (size_t start = 0; start < cell_count; start += WORD_BITS)
        change_count += __builtin_popcountll(load_word(bitmap, start, cell_count));
    size_t pair_count = (change_count + 1) / 2, large_index = pair_count;
    if (pair_count > packed_size) return 0;
    size_t change_index = 0, row_index = 0, row_start = 0;
    uint8_t *column = cells + permutation[0];
    for (size_t start = 0; start < cell_count; start += WORD_BITS) {
        for (uint64_t word = load_word(bitmap, start, cell_count); word; word &= word - 1) {
            size_t position = offset + start + __builtin_ctzll(word);
            uint8_t nibble = change_index < pair_count ? pairs[change_index] & 0x0F
                                                       : pairs[change_index - pair_count] >> 4;
            change_index++;
            uint8_t difference = nibble - NIBBLE_BIAS;
            if (!difference) {
                if (large_index == packed_size) return 0;
                difference = pairs[large_index++];
            }
            for (; position - row_start >= image_count; row_start += image_count)
                column = cells + permutation[++row_index];
            column[(position - row_start) * finding_count] += difference;
        }
    }
    return large_index == packed_size;
}

static int has_valid_sizes(const Section *section) {
    Py_ssize_t finding_count = section->permutation.len, cell_count = section->cell_count;
    for (Py_ssize_t i = 0; i < finding_count; i++)
        if (((const uint8_t *)section->permutation.buf)[i] >= finding_count) return 0;
    return finding_count > 0 && section->cells.len % finding_count == 0 && section->offset >= 0 &&
           cell_count >= 0 && cell_count <= section->cells.len - section->offset &&
           section->bitmap.len == (cell_count + 7) / 8;
}

static PyObject *apply_section(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Section section;
    if (!PyArg_ParseTuple(arguments, "w*y*nny*y*", &section.cells, &section.permutation,
                          &section.offset, &section.cell_count, &section.bitmap, &section.packed))
        return NULL;
    int is_valid = has_valid_sizes(&section), is_applied = 0;
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        is_applied = apply(&section);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&section.cells);
    PyBuffer_Release(&section.permutation);
    PyBuffer_Release(&section.bitmap);
    PyBuffer_Release(&section.packed);
    if (is_valid) return PyBool_FromLong(is_applied);
    return PyErr_Format(PyExc_ValueError, "expected a section within `cells`, and a bit per cell");
}

static PyMethodDef methods[] = {
    {"apply_section", apply_section, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_patch_sections",
                             .m_methods = methods};

PyMODINIT_FUNC PyInit__patch_sections(void) { return PyModule_Create(&module); }
