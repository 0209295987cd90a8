// Fails each read of a lab's process that overlaps the bytes which the file FILE.bad names as "FROM TO",
// where FILE is the file that is read. A host's read that the page cache answers does not come this way.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_bad(int fd, long start, long end) {
    char link[64], path[4096 + sizeof ".bad"];
    long from, to;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = readlink(link, path, 4096);
    if (length < 0) return 0;
    strcpy(path + length, ".bad");
    FILE *list = fopen(path, "re");
    if (!list) return 0;
    int overlaps = fscanf(list, "%ld %ld", &from, &to) == 2 && start < to && from < end;
    fclose(list);
    return overlaps;
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    if (!is_bad(fd, offset, offset + length)) return syscall(SYS_pread64, fd, bytes, length, offset);
    errno = EIO;
    return -1;
}
