/* The loops of _scan_patterns.c. See _variants.h. A vector holds one value of LANE_COUNT images. */
#define LANE_COUNT (VECTOR_SIZE / 4)
#define Floats VARIANT(Floats)
#define Integers VARIANT(Integers)
#define Operand VARIANT(Operand)

typedef VECTOR(float, VECTOR_SIZE) Floats;
typedef VECTOR(int32_t, VECTOR_SIZE) Integers;

/* A lane of an Operand has TERM_COUNT terms of a dot product. x86 multiplies pairs of int16 at the
 * rate of single floats. */
#undef TERM_COUNT
#undef ADD_PRODUCTS
#undef LOAD_CODES
#undef MAX_FLOATS
#if VECTOR_SIZE == 64
typedef Integers Operand;
#define TERM_COUNT 2
#define ADD_PRODUCTS(sums, a, b) \
    (Operand) _mm512_dpwssd_epi32((__m512i)(sums), (__m512i)(a), _mm512_set1_epi32((b).pair))
#define LOAD_CODES(source) (Integers) _mm512_cvtepu8_epi32(_mm_loadu_si128((__m128i *)(source)))
#define MAX_FLOATS(a, b) _mm512_max_ps(a, b)
#elif VECTOR_SIZE == 32
typedef Integers Operand;
#define TERM_COUNT 2
#define ADD_PRODUCTS(sums, a, b) \
    (sums) + (Operand)_mm256_madd_epi16((__m256i)(a), _mm256_set1_epi32((b).pair))
#define LOAD_CODES(source) (Integers) _mm256_cvtepu8_epi32(_mm_loadl_epi64((__m128i *)(source)))
#define MAX_FLOATS(a, b) _mm256_max_ps(a, b)
#else
typedef Floats Operand;
#define TERM_COUNT 1
#define ADD_PRODUCTS(sums, a, b) (sums) + (a) * (b).value
#define LOAD_CODES(source) ((Integers){(source)[0], (source)[1], (source)[2], (source)[3]})
#define MAX_FLOATS(a, b) (Floats)((Integers)(b) ^ (((Integers)(a) ^ (Integers)(b)) & ((a) > (b))))
#endif

INLINE Floats VARIANT(clip_values)(Floats values, float limit) {
    Floats lowest = (Floats){0} - limit, negated = MAX_FLOATS(-values, lowest);
    return MAX_FLOATS(-negated, lowest);
}

INLINE Floats VARIANT(compute_roots)(Floats values) {
    for (int lane = 0; lane < LANE_COUNT; lane++) values[lane] = sqrtf(values[lane]);
    return values;
}

/* Converts the matrix to coefficients [row / PANEL_ROW_COUNT, operand, row % PANEL_ROW_COUNT]. */
INLINE void VARIANT(pack_matrix)(const Matrix *matrix) {
    Py_ssize_t count = matrix->column_count, operand_count = (count + TERM_COUNT - 1) / TERM_COUNT;
    for (Py_ssize_t row = 0; row < matrix->row_count; row++) {
        const float *values = matrix->values + row * count;
        Py_ssize_t panel_row = row % PANEL_ROW_COUNT;
        Coefficient *packed = matrix->packed + (row - panel_row) * operand_count + panel_row;
        float squared_norm = FLT_MIN;
        for (Py_ssize_t i = 0; i < count; i++) squared_norm += values[i] * values[i];
        float scale = FIXED_POINT_NORM / sqrtf(squared_norm);
        matrix->units[row] = 1 / scale;
        for (size_t i = 0; i < (size_t)count; i++) {
            Coefficient *coefficient = packed + i / TERM_COUNT * PANEL_ROW_COUNT;
            if (TERM_COUNT == 1) coefficient->value = scale * values[i];
            else coefficient->terms[i % 2] = scale * values[i] + copysignf(0.5f, values[i]);
        }
    }
}

/* Adds the matrix times `input`, whose squared norms are given, to `output`. */
TARGET static void VARIANT(add_product)(const Matrix *matrix, const Floats *restrict input,
                                        Floats squared_norms, Operand *restrict operands,
                                        Floats *restrict output) {
    Py_ssize_t operand_count = (matrix->column_count + TERM_COUNT - 1) / TERM_COUNT;
    Floats units = VARIANT(compute_roots)(squared_norms + EPSILON) / FIXED_POINT_NORM;
    Floats scales = 1 / units;
    for (Py_ssize_t i = 0; i < operand_count; i++) {
#if TERM_COUNT == 2
        /* The low bits of such a sum are the nearest integer. */
        Integers first = (Integers)(input[2 * i] * scales + 0x1.8p23f);
        operands[i] = (first & 0xFFFF) | (Integers)(input[2 * i + 1] * scales + 0x1.8p23f) << 16;
#else
        operands[i] = input[i] * scales;
#endif
    }
    const Coefficient *packed = matrix->packed;
    for (Py_ssize_t first = 0; first < matrix->row_count; first += PANEL_ROW_COUNT) {
        Operand sums[PANEL_ROW_COUNT] = {0};
        for (Py_ssize_t i = 0; i < operand_count; i++, packed += PANEL_ROW_COUNT) {
            for (int row = 0; row < PANEL_ROW_COUNT; row++) {
                sums[row] = ADD_PRODUCTS(sums[row], operands[i], packed[row]);
            }
        }
        for (int row = 0; row < PANEL_ROW_COUNT; row++) {
            Floats products = __builtin_convertvector(sums[row], Floats);
            output[first + row] += products * units * matrix->units[first + row];
        }
    }
}

/* `codes` has rows of STRIP_IMAGE_COUNT bytes. Returns the squared norms of `patterns`. */
INLINE Floats VARIANT(compute_patterns)(const Job *job, const uint8_t *codes,
                                        Floats *restrict patterns) {
    const Site *sites = job->sites;
    Floats means = {0}, weights = {0}, squares = {0}, counts = {0}, squared_norms = {0};
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        Integers votes = LOAD_CODES(codes + row * STRIP_IMAGE_COUNT);
        Floats mask = (Floats)((Integers)((Floats){0} + 1) & (votes != NAN_CODE));
        patterns[row] = __builtin_convertvector(votes, Floats) * sites[row].gain + sites[row].offset;
        means += sites[row].weight * mask * patterns[row];
        weights += sites[row].weight * mask;
        counts += mask;
    }
    means /= weights + EPSILON;
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        Integers has_voted = LOAD_CODES(codes + row * STRIP_IMAGE_COUNT) != NAN_CODE;
        Floats distances = (patterns[row] - means) * sites[row].inverse_deviation;
        patterns[row] = (Floats)((Integers)distances & has_voted);
        squares += patterns[row] * patterns[row];
    }
    Floats variances = squares / (counts + EPSILON) + job->min_deviation * job->min_deviation;
    Floats scales = 1 / VARIANT(compute_roots)(variances);
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        patterns[row] = VARIANT(clip_values)(patterns[row] * scales, job->max_pattern);
        squared_norms += patterns[row] * patterns[row];
    }
    return squared_norms;
}

INLINE Floats VARIANT(compute_deviations)(const Job *job, const uint8_t *codes) {
    Integers counts = {0}, sums = {0}, squares = {0};
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        Integers votes = LOAD_CODES(codes + row * STRIP_IMAGE_COUNT);
        Integers has_voted = votes != NAN_CODE, centered = (votes - NAN_CODE / 2) & has_voted;
        counts -= has_voted, sums += centered, squares += centered * centered;
    }
    Floats variances;
    for (int lane = 0; lane < LANE_COUNT; lane++) {
        int64_t count = Py_MAX(counts[lane], 1), sum = sums[lane];
        variances[lane] = (float)(count * squares[lane] - sum * sum) / (count * count);
    }
    return VARIANT(compute_roots)(variances);
}

/* Whitens `values`, which are patterns. Writes the scores [criterion], and then the deviations. */
INLINE void VARIANT(compute_scores)(const Job *job, const uint8_t *codes, Floats *values,
                                    Floats pattern_squares, Floats *scores) {
    Floats projections[MAX_PROJECTION_COUNT] = {0}, squares = {0}, skews = {0};
    VARIANT(add_product)(&job->analysis, values, pattern_squares, job->operands, projections);
    for (int i = 0; i < job->analysis.row_count; i++) squares += projections[i] * projections[i];
    VARIANT(add_product)(&job->synthesis, projections, squares, job->operands, values);
    squares = (Floats){0} + EPSILON;
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        Integers has_voted = LOAD_CODES(codes + row * STRIP_IMAGE_COUNT) != NAN_CODE;
        values[row] = (Floats)((Integers)(values[row] * job->scales[row]) & has_voted);
        squares += values[row] * values[row];
    }
    Floats scales = VARIANT(compute_roots)((float)job->site_count / squares);
    for (Py_ssize_t row = 0; row < job->site_count; row++) {
        Floats clipped = VARIANT(clip_values)(values[row] * scales, job->max_skew_deviations);
        skews += clipped * clipped * clipped;
    }
    memset(projections, 0, sizeof(projections));
    VARIANT(add_product)(&job->directions, values, squares, job->operands, projections);
    scores[0] = MAX_FLOATS(skews, -skews);
    scores[1] = squares / (pattern_squares + EPSILON);
    scores[2] = scores[3] = (Floats){0};
    scores[CRITERION_COUNT] = VARIANT(compute_deviations)(job, codes);
    for (int i = 0; i < job->directions.row_count; i++) {
        Floats distances = MAX_FLOATS(projections[i], -projections[i]);
        Floats *score = &scores[i < job->extreme_group_count ? 2 : 3];
        *score = MAX_FLOATS(*score, distances);
    }
}

TARGET static void VARIANT(run_job)(const Job *job) {
    Floats *values = job->values, scores[CRITERION_COUNT + 1];
    const Floats *results = job->scales ? scores : values;
    Py_ssize_t result_count = job->scales ? CRITERION_COUNT + 1 : job->site_count;
    VARIANT(pack_matrix)(&job->analysis);
    VARIANT(pack_matrix)(&job->synthesis);
    VARIANT(pack_matrix)(&job->directions);
    for (Py_ssize_t first = 0; first < job->image_count; first += LANE_COUNT) {
        if (first % STRIP_IMAGE_COUNT == 0) copy_strip(job, first);
        const uint8_t *codes = job->strip + first % STRIP_IMAGE_COUNT;
        Floats squares = VARIANT(compute_patterns)(job, codes, values);
        if (job->scales) VARIANT(compute_scores)(job, codes, values, squares, scores);
        Py_ssize_t count = job->image_count - first;
        for (Py_ssize_t row = 0; row < result_count; row++) {
            float *output = job->output + row * job->image_count + first;
            if (count >= LANE_COUNT) memcpy(output, &results[row], sizeof(Floats));
            else memcpy(output, &results[row], count * sizeof(float));
        }
    }
}
