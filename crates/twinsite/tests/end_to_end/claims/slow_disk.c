// Delays each read, write and sync of a lab's process by as many milliseconds as the file
// SETTINGS.delay has bytes, where SETTINGS is the process's last argument. SETTINGS.read-delay does
// the same for reads alone.
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static char for_all[4096], for_reads[4096];

__attribute__((constructor)) static void start(int count, char **arguments) {
    snprintf(for_all, sizeof for_all, "%s.delay", arguments[count - 1]);
    snprintf(for_reads, sizeof for_reads, "%s.read-delay", arguments[count - 1]);
}

static void delay(const char *control) {
    struct stat file;
    for (long waited = 0; stat(control, &file) == 0 && waited < file.st_size; waited += 5)
        usleep(5000);
}

int fsync(int fd) { delay(for_all); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(for_all); return syscall(SYS_fdatasync, fd); }

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    delay(for_all);
    delay(for_reads);
    return syscall(SYS_pread64, fd, bytes, length, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    delay(for_all);
    return syscall(SYS_pwrite64, fd, bytes, length, offset);
}
