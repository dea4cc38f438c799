/* Loops over the sites' rows. site_tables.py and site_rows.py document the arguments. */
#include "_statistics.h"

enum { MAX_CODE = 254, NAN_CODE = 255, CODE_COUNT = 256, LANE_COUNT = 32 };

typedef struct {
    float gain, offset, pivot, pivot_code, radius, max_shift, bias_radius, upper_bias_radius;
} Site;

typedef struct {
    float codes_per_logit, min_logit, shift_decay, unlimited_shift;
    float outward_decay, inward_decay, unlimited_bias;
} TableConstants;

CLONED static void calibrate_levels(const float *restrict levels, const Site *restrict sites,
                                    TableConstants constants, Py_ssize_t site_count,
                                    Py_ssize_t level_count, uint8_t *restrict output) {
    float scale = constants.codes_per_logit;
    for (Py_ssize_t row = 0; row < site_count; row++) {
        Site site = sites[row];
        float bias = site.pivot_code - scale * (site.pivot - constants.min_logit);
        float max_correction = fabsf(bias) + site.max_shift;
        int32_t codes[CODE_COUNT]; /* With bytes, a vector would span more than 16 levels. */
        for (Py_ssize_t i = 0; i < level_count; i++) {
            float level = levels[row * level_count + i], distance = level - site.pivot;
            float unscaled = site.pivot_code + scale * distance;
            float decay = constants.shift_decay * MAX(fabsf(distance) - site.radius, 0);
            float limit = MAX(site.max_shift - decay, constants.unlimited_shift);
            float code = MAX(level * site.gain + site.offset, unscaled - limit);
            code = MIN(code, unscaled + limit);

            float uncalibrated = scale * (level - constants.min_logit);
            float radius = distance > 0 ? site.upper_bias_radius : site.bias_radius;
            float excess = scale * MAX(fabsf(distance) - radius, 0);
            float outward = max_correction - constants.outward_decay * excess;
            float inward = max_correction - constants.inward_decay * excess;
            float below = distance > 0 ? inward : outward, above = distance > 0 ? outward : inward;
            code = MAX(code, uncalibrated - MAX(below, constants.unlimited_bias));
            code = MIN(code, uncalibrated + MAX(above, constants.unlimited_bias));
            code = MAX(code, 0);
            code = MIN(code, MAX_CODE) + 0x1p23f - 0x1p23f; /* Rounds ties to even. */
            codes[i] = level == level ? (int32_t)code : NAN_CODE;
        }
        for (Py_ssize_t i = 0; i < level_count; i++) output[row * level_count + i] = codes[i];
    }
}

/* The sums are exact, so their order is free. */
CLONED static double multiply_row(const uint8_t *row, const double *column, Py_ssize_t count) {
    double sums[LANE_COUNT] = {0}, sum = 0;
    Py_ssize_t i = 0;
    for (; i + LANE_COUNT <= count; i += LANE_COUNT) {
        for (int lane = 0; lane < LANE_COUNT; lane++) sums[lane] += row[i + lane] * column[i + lane];
    }
    for (; i < count; i++) sum += row[i] * column[i];
    for (int lane = 0; lane < LANE_COUNT; lane++) sum += sums[lane];
    return sum;
}

static PyObject *fill_site_tables(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer buffers[4], *levels = buffers, *sites = buffers + 1, *constants = buffers + 2,
                          *output = buffers + 3;
    if (!PyArg_ParseTuple(arguments, "y*y*y*w*", levels, sites, constants, output)) return NULL;
    Py_ssize_t site_count = COUNT_ITEMS(sites, Site);
    Py_ssize_t level_count = output->len / MAX(site_count, 1);
    int is_valid = constants->len == sizeof(TableConstants) && level_count <= CODE_COUNT &&
                   output->len == site_count * level_count &&
                   COUNT_ITEMS(levels, float) == output->len;
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        calibrate_levels(levels->buf, sites->buf, *(TableConstants *)constants->buf, site_count,
                         level_count, output->buf);
        Py_END_ALLOW_THREADS
    }
    return finish_call(buffers, 4, is_valid);
}

static PyObject *fill_products(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t count;
    Py_buffer buffers[3], *rows = buffers, *columns = buffers + 1, *output = buffers + 2;
    if (!PyArg_ParseTuple(arguments, "ny*y*w*", &count, rows, columns, output)) return NULL;
    Py_ssize_t row_count = rows->len / MAX(count, 1);
    Py_ssize_t column_count = COUNT_ITEMS(columns, double) / MAX(count, 1);
    int is_valid = count > 0 && COUNT_ITEMS(output, double) == row_count * column_count;
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        const uint8_t *row = rows->buf;
        double *products = output->buf;
        for (Py_ssize_t index = 0; index < row_count; index++, row += count) {
            /* The masks of sites that do not abstain are equal. */
            int is_repeated = index && !memcmp(row, row - count, count);
            for (Py_ssize_t column = 0; column < column_count; column++, products++) {
                *products = is_repeated
                                ? products[-column_count]
                                : multiply_row(row, (double *)columns->buf + column * count, count);
            }
        }
        Py_END_ALLOW_THREADS
    }
    return finish_call(buffers, 3, is_valid);
}

static PyObject *add_code_counts(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_ssize_t count;
    Py_buffer buffers[2], *rows = buffers, *output = buffers + 1;
    if (!PyArg_ParseTuple(arguments, "ny*w*", &count, rows, output)) return NULL;
    Py_ssize_t row_count = rows->len / MAX(count, 1);
    int is_valid = count > 0 && COUNT_ITEMS(output, int32_t) == row_count * CODE_COUNT;
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        const uint8_t *codes = rows->buf;
        int32_t *counts = output->buf;
        for (Py_ssize_t row = 0; row < row_count; row++, counts += CODE_COUNT) {
            for (const uint8_t *end = codes + count; codes < end; codes++) counts[*codes]++;
        }
        Py_END_ALLOW_THREADS
    }
    return finish_call(buffers, 2, is_valid);
}

static PyMethodDef methods[] = {
    {"fill_site_tables", fill_site_tables, METH_VARARGS, NULL},
    {"fill_products", fill_products, METH_VARARGS, NULL},
    {"add_code_counts", add_code_counts, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_site_rows", .m_methods = methods};

PyMODINIT_FUNC PyInit__site_rows(void) { return PyModule_Create(&module); }
