// Moves the wall clock by as many seconds as the symbolic link $WALL_CLOCK_OFFSET names.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    char offset[32] = {0};
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && readlink(getenv("WALL_CLOCK_OFFSET"), offset, sizeof offset - 1) > 0)
        time->tv_sec += atol(offset);
    return result;
}
