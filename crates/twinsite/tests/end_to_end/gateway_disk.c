// Gives each write and sync of a file the fault that the file FILE.fault names. The disk has no room
// for a ring, unless HAS_RING is defined. Rings then have the faults of the file acknowledged-1.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has(int fd, const char *fault) {
    char link[64], path[4096 + sizeof ".fault"], named[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, 4096);
    if (length < 0) return 0;
    strcpy(path + length, ".fault");
    char *ring = strstr(path, "/acknowledged-ring-");
#ifdef HAS_RING
    if (ring) strcpy(ring, "/acknowledged-1.fault");
#else
    if (ring) return !strcmp(fault, "full");
#endif
    FILE *file = fopen(path, "re");
    if (!file) return 0;
    int is_named = fscanf(file, "%31s", named) == 1 && !strcmp(named, fault);
    fclose(file);
    return is_named;
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    while (has(fd, "write-hangs")) usleep(10000);
    if (has(fd, "slow")) usleep(150000);
    int error = has(fd, "full") ? ENOSPC : has(fd, "read-only") ? EROFS : 0;
    if (error) return errno = error, -1;
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, length, offset);
    return written > 0 && fcntl(fd, F_GETFL) & O_DSYNC && fdatasync(fd) ? -1 : written;
}

int fdatasync(int fd) {
    while (has(fd, "sync-hangs")) usleep(10000);
    if (has(fd, "slow")) usleep(150000);
    return syscall(SYS_fdatasync, fd);
}
