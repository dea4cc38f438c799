/* The operations on byte vectors that the vector extensions lack. See _variants.h. */
#define Bytes VARIANT(Bytes)
#define load_bytes VARIANT(load_bytes)
#define select_min VARIANT(select_min)
#define select_max VARIANT(select_max)
#define count_equal VARIANT(count_equal)
#define look_up_16 VARIANT(look_up_16)
#define look_up_256 VARIANT(look_up_256)

typedef VECTOR(uint8_t, VECTOR_SIZE) Bytes;

INLINE Bytes load_bytes(const uint8_t *source) {
    Bytes bytes;
    memcpy(&bytes, source, sizeof(bytes));
    return bytes;
}

/* count_equal increments `counts` where a == b. look_up_16 ignores the high 4 bits of an index. */
#if VECTOR_SIZE == 64
INLINE Bytes select_min(Bytes a, Bytes b) { return (Bytes)_mm512_min_epu8((__m512i)a, (__m512i)b); }
INLINE Bytes select_max(Bytes a, Bytes b) { return (Bytes)_mm512_max_epu8((__m512i)a, (__m512i)b); }

INLINE Bytes count_equal(Bytes counts, Bytes a, Bytes b) {
    __mmask64 is_equal = _mm512_cmpeq_epi8_mask((__m512i)a, (__m512i)b);
    return (Bytes)_mm512_mask_add_epi8((__m512i)counts, is_equal, (__m512i)counts,
                                       _mm512_set1_epi8(1));
}

INLINE Bytes look_up_16(const uint8_t *table, Bytes indices) {
    __m512i entries = _mm512_broadcast_i32x4(_mm_loadu_si128((const __m128i *)table));
    return (Bytes)_mm512_permutexvar_epi8((__m512i)indices, entries);
}

INLINE Bytes look_up_256(const uint8_t *table, Bytes indices) {
    __m512i low = _mm512_permutex2var_epi8(_mm512_loadu_si512(table), (__m512i)indices,
                                           _mm512_loadu_si512(table + 64));
    __m512i high = _mm512_permutex2var_epi8(_mm512_loadu_si512(table + 128), (__m512i)indices,
                                            _mm512_loadu_si512(table + 192));
    return (Bytes)_mm512_mask_blend_epi8(_mm512_movepi8_mask((__m512i)indices), low, high);
}
#elif VECTOR_SIZE == 32
INLINE Bytes select_min(Bytes a, Bytes b) { return (Bytes)_mm256_min_epu8((__m256i)a, (__m256i)b); }
INLINE Bytes select_max(Bytes a, Bytes b) { return (Bytes)_mm256_max_epu8((__m256i)a, (__m256i)b); }
INLINE Bytes count_equal(Bytes counts, Bytes a, Bytes b) { return counts - (Bytes)(a == b); }

/* Gives 0 for an index with its top bit set. */
INLINE Bytes shuffle_entries(const uint8_t *table, __m256i indices) {
    __m256i entries = _mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)table));
    return (Bytes)_mm256_shuffle_epi8(entries, indices);
}

INLINE Bytes look_up_16(const uint8_t *table, Bytes indices) {
    return shuffle_entries(table, (__m256i)(indices & 15));
}

INLINE Bytes look_up_256(const uint8_t *table, Bytes indices) {
    Bytes values = {0};
    for (int part = 0; part < 256; part += 16, indices -= 16) {
        __m256i selectors = _mm256_adds_epu8((__m256i)indices, _mm256_set1_epi8(128 - 16));
        values |= shuffle_entries(table + part, selectors);
    }
    return values;
}
#else
INLINE Bytes select_min(Bytes a, Bytes b) { return b ^ ((a ^ b) & (Bytes)(a < b)); }
INLINE Bytes select_max(Bytes a, Bytes b) { return b ^ ((a ^ b) & (Bytes)(a > b)); }
INLINE Bytes count_equal(Bytes counts, Bytes a, Bytes b) { return counts - (Bytes)(a == b); }

INLINE Bytes look_up_256(const uint8_t *table, Bytes indices) {
    uint8_t values[VECTOR_SIZE];
    for (int i = 0; i < VECTOR_SIZE; i++) values[i] = table[indices[i]];
    return load_bytes(values);
}

INLINE Bytes look_up_16(const uint8_t *table, Bytes indices) {
#if defined(__clang__)
    return look_up_256(table, indices & 15);
#else
    return __builtin_shuffle(load_bytes(table), indices);
#endif
}
#endif
