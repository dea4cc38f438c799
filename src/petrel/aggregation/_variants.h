/* Compiles the file KERNEL_HEADER once per instruction set, and detects those of this CPU.
 *
 * The header is written with the vector extensions of GCC and Clang, for vectors of VECTOR_SIZE
 * bytes. It wraps each name that it defines in VARIANT. */
#define INLINE TARGET static inline __attribute__((always_inline))
#define VECTOR(type, size) type __attribute__((vector_size(size)))

#define VARIANT(name) name##_portable
#define TARGET
#define VECTOR_SIZE 16
#include KERNEL_HEADER

#if defined(__x86_64__)
#include <immintrin.h>
#undef VARIANT
#undef TARGET
#undef VECTOR_SIZE
#define VARIANT(name) name##_avx2
#define TARGET __attribute__((target("avx2,fma")))
#define VECTOR_SIZE 32
#include KERNEL_HEADER

#undef VARIANT
#undef TARGET
#undef VECTOR_SIZE
#define VARIANT(name) name##_avx512
#define TARGET __attribute__((target("avx512bw,avx512dq,avx512vl,avx512vbmi,avx512vnni")))
#define VECTOR_SIZE 64
#include KERNEL_HEADER
#endif

static const char *const VARIANT_NAMES[] = {"portable", "avx2", "avx512"};
static Py_ssize_t variant_count; /* This CPU supports the first of VARIANT_NAMES. */

/* The function `name` of a variant. Index 0 is the fastest one that this CPU supports. */
#if defined(__x86_64__)
#define SELECT_VARIANT(name, index) \
    (variant_count - (index) == 3   ? name##_avx512 \
     : variant_count - (index) == 2 ? name##_avx2 \
                                    : name##_portable)
#else
#define SELECT_VARIANT(name, index) name##_portable
#endif

static void detect_variants(void) {
    variant_count = 1;
#if defined(__x86_64__)
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return;
    int has_avx512 = __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
                     __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vbmi") &&
                     __builtin_cpu_supports("avx512vnni");
    variant_count = has_avx512 ? 3 : 2;
#endif
}
