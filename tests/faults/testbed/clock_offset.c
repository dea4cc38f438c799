/* Preloaded into a node: adds an offset to the wall clock and leaves monotonic clocks unchanged.
 * The offset is an int64 in seconds, mapped from the file that CLOCK_OFFSET_PATH names. */

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const volatile int64_t *offset_seconds;

__attribute__((constructor)) static void map_offset(void) {
    int descriptor = open(getenv("CLOCK_OFFSET_PATH"), O_RDONLY);
    void *mapping = mmap(NULL, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) abort();
    close(descriptor);
    offset_seconds = mapping;
}

int clock_gettime(clockid_t clock, struct timespec *result) {
    int status = syscall(SYS_clock_gettime, clock, result);
    if (status == 0 && clock == CLOCK_REALTIME && offset_seconds) result->tv_sec += *offset_seconds;
    return status;
}

time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (result) *result = now.tv_sec;
    return now.tv_sec;
}
