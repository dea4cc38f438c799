/* The AVX2 and AVX-512 variants of _clipped_sums.c, which includes this file. */
#include <immintrin.h>
#define AVX2 __attribute__((target("avx2")))
#define AVX512 __attribute__((target("avx512bw,avx512vl,avx512vbmi")))

AVX2 INLINE __m256i look_up_pairs(const uint8_t *table, const uint8_t *pairs) {
    __m256i entries = _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)table));
    __m256i words = _mm256_cvtepu8_epi16(_mm_loadu_si128((const __m128i *)pairs));
    __m256i indices = (words | _mm256_slli_epi16(words, 4)) & _mm256_set1_epi8(15);
    return _mm256_shuffle_epi8(entries, indices);
}

AVX2 static void unpack_avx2(const uint8_t *table, const uint8_t *pairs, const uint8_t *later_pairs,
                             uint8_t *output, Py_ssize_t count) {
    Py_ssize_t i = 0;
    for (; i + 32 <= count; i += 32) {
        _mm256_storeu_si256((__m256i *)(output + i), look_up_pairs(table, pairs + i / 2));
    }
    unpack_scalar(table, pairs + i / 2, later_pairs, output + i, count - i);
}

typedef uint8_t Bytes __attribute__((vector_size(32), may_alias));
typedef uint16_t Words __attribute__((vector_size(32), may_alias));

/* The totals of 32 images stay in registers across the rows. A true comparison is -1. */
AVX2 static Py_ssize_t add_group_avx2(const Job *job, Run *run, Py_ssize_t index, int row_count,
                                      Py_ssize_t start, Py_ssize_t count) {
    const uint8_t *tables[GROUP_ROW_COUNT], *pairs[GROUP_ROW_COUNT], *later_pairs[GROUP_ROW_COUNT];
    for (int row = 0; row < row_count; row++) {
        tables[row] = job->tables + job->rows[index + row] * PACKED_TABLE_SIZE;
        pairs[row] = get_codes(job, index + row, start);
        later_pairs[row] = get_codes(job, index + row_count + row, start);
    }
    Py_ssize_t i = 0;
    for (; i + 32 <= count; i += 32) {
        __m256i lower = _mm256_loadu_si256((const __m256i *)(job->lower_bounds + start + i));
        __m256i upper = _mm256_loadu_si256((const __m256i *)(job->upper_bounds + start + i));
        Bytes abstentions = {0}, below = abstentions + (uint8_t)row_count, above = below;
        Words pair_sums = {0}, odd_sums = {0};
        for (int row = i / 32 % 4; row < row_count; row += 4) {
            __builtin_prefetch(later_pairs[row] + i / 2, 0, 2);
        }
#pragma GCC unroll 8
        for (int row = 0; row < row_count; row++) {
            __m256i votes = look_up_pairs(tables[row], pairs[row] + i / 2);
            __m256i raised = _mm256_max_epu8(votes, lower);
            __m256i clipped = _mm256_min_epu8(raised, upper);
            abstentions -= (Bytes)((Bytes)votes == (uint8_t)NAN_CODE);
            below += (Bytes)((Bytes)raised == (Bytes)votes);
            above += (Bytes)((Bytes)clipped == (Bytes)raised);
            pair_sums += (Words)clipped;
            odd_sums += (Words)clipped >> 8;
        }
        __m256i even = (__m256i)(pair_sums - (odd_sums << 8)), odd = (__m256i)odd_sums;
        __m256i low = _mm256_unpacklo_epi16(even, odd), high = _mm256_unpackhi_epi16(even, odd);
        *(Words *)(run->sums + i) += (Words)_mm256_permute2x128_si256(low, high, 0x20);
        *(Words *)(run->sums + i + 16) += (Words)_mm256_permute2x128_si256(low, high, 0x31);
        *(Bytes *)(run->abstentions + i) += abstentions;
        *(Bytes *)(run->below + i) += below;
        *(Bytes *)(run->above + i) += above;
    }
    return i;
}

AVX512 INLINE void look_up_avx512(const uint8_t *table, const uint8_t *codes,
                                  const uint8_t *later_codes, uint8_t *output, Py_ssize_t count) {
    __m512i parts[4];
    memcpy(parts, table, sizeof(parts));
    for (Py_ssize_t i = 0; i < count; i += 64) {
        __builtin_prefetch(later_codes + i, 0, 2);
        __mmask64 is_valid = ~0ULL >> MAX(i + 64 - count, 0);
        __m512i indices = _mm512_maskz_loadu_epi8(is_valid, codes + i);
        __m512i low = _mm512_permutex2var_epi8(parts[0], indices, parts[1]);
        __m512i high = _mm512_permutex2var_epi8(parts[2], indices, parts[3]);
        __m512i values = _mm512_mask_blend_epi8(_mm512_movepi8_mask(indices), low, high);
        _mm512_storeu_si512(output + i, values);
    }
}

AVX512 static void run_avx512(const Job *job) {
    run_job(job, look_up_avx512, unpack_avx2, add_group_avx2);
}

/* A shuffle reads 16 entries, and gives 0 for an index with its top bit set. */
AVX2 INLINE void look_up_avx2(const uint8_t *table, const uint8_t *codes,
                              const uint8_t *later_codes, uint8_t *output, Py_ssize_t count) {
    Py_ssize_t i = 0;
    for (; i + 32 <= count; i += 32) {
        __builtin_prefetch(later_codes + i, 0, 2);
        __m256i indices = _mm256_loadu_si256((const __m256i *)(codes + i));
        __m256i values = _mm256_setzero_si256();
        for (int part = 0; part < TABLE_SIZE; part += 16) {
            __m128i entries = _mm_loadu_si128((const __m128i *)(table + part));
            __m256i selectors = _mm256_adds_epu8(indices, _mm256_set1_epi8(128 - 16));
            values |= _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(entries), selectors);
            indices = _mm256_sub_epi8(indices, _mm256_set1_epi8(16));
        }
        _mm256_storeu_si256((__m256i *)(output + i), values);
    }
    look_up_scalar(table, codes + i, later_codes + i, output + i, count - i);
}

AVX2 static void run_avx2(const Job *job) {
    run_job(job, look_up_avx2, unpack_avx2, add_group_avx2);
}
