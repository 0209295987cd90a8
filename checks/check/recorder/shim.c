/* Faults that the lab cannot stage by itself. This library is preloaded into every process of a lab, and shim.py sets its knobs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum call { READ, WRITE, SYNC };

/* The order of the fields is that of KNOBS in shim.py. */
struct knobs {
    long errors_left, errors_given, error_call, error_number, error_from, error_to;
    long delay_us[3], hung, lookup_us, clock_can_stop, hidden_ns, clock_reads, wall_offset_s;
    long is_volatile, calls_to_crash;
    char error_file[64];
};

static struct knobs no_faults;
static volatile struct knobs *knobs = &no_faults;
static char knobs_path[4096];

static int stoppable_clock(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_BOOTTIME) {
        long ns = time->tv_sec * 1000000000L + time->tv_nsec - knobs->hidden_ns;
        *time = (struct timespec){ns / 1000000000L, ns % 1000000000L};
        knobs->clock_reads++;
    }
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) time->tv_sec += knobs->wall_offset_s;
    return result;
}

/* A node calls the vDSO without libc, so a jump is written over this process's own copy of that entry. */
static void redirect_clock(void) {
#ifdef __x86_64__
    void *entry = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = stoppable_clock;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &target, sizeof target);
    int memory = open("/proc/self/mem", O_RDWR);
    if (pwrite(memory, jump, sizeof jump, (off_t)entry) < 0) perror("cannot redirect the clock");
    close(memory);
#endif
}

/* A process's knobs are in a file that is named after its settings file. */
__attribute__((constructor)) static void map_knobs(int argc, char **argv) {
    for (int i = 1; i + 1 < argc; i++) {
        if (strcmp(argv[i], "--config")) continue;
        snprintf(knobs_path, sizeof knobs_path, "%s/%s", getenv("CHECK_KNOBS"), basename(argv[i + 1]));
        int file = open(knobs_path, O_RDWR | O_CREAT, 0600);
        if (file < 0 || ftruncate(file, 4096)) abort();
        knobs = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        close(file);
        if (knobs->clock_can_stop) redirect_clock();
    }
}

/* Whether a file has the knob `error_file` in its name, or in its path if the knob has a slash. */
static int is_chosen(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    char *wanted = (char *)knobs->error_file;
    return readlink(link, path, sizeof path - 1) >= 0 && strstr(strchr(wanted, '/') ? path : basename(path), wanted);
}

/* Holds a call up, and returns whether it is to fail. */
static int fails(enum call call, int file, long at, long length) {
    while (knobs->hung) usleep(10000);
    if (knobs->delay_us[call]) {
        prctl(PR_SET_TIMERSLACK, 1);
        usleep(knobs->delay_us[call]);
    }
    if (knobs->errors_left <= 0 || knobs->error_call != call) return 0;
    if (at >= knobs->error_to || at + length <= knobs->error_from) return 0;
    if (!is_chosen(file)) return 0;
    if (__sync_fetch_and_sub(&knobs->errors_left, 1) <= 0) return 0;
    __sync_fetch_and_add(&knobs->errors_given, 1);
    errno = knobs->error_number;
    return 1;
}

/* A volatile disk keeps, for each file, what the writes since its last sync have replaced. shim.py puts some of that back. */
static pthread_mutex_t undo_lock = PTHREAD_MUTEX_INITIALIZER;

static void undo_path(int file, char path[4200]) {
    struct stat status;
    if (fstat(file, &status)) abort();
    snprintf(path, 4200, "%s.undo.%lu", knobs_path, status.st_ino);
}

static void keep_undo(int file, long at, long length) {
    char path[4200];
    long *record = calloc(2 * sizeof(long) + length, 1);
    record[0] = at, record[1] = length;
    snprintf(path, sizeof path, "/proc/self/fd/%d", file);
    int old = open(path, O_RDONLY | O_CLOEXEC);
    undo_path(file, path);
    int undo = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    if (syscall(SYS_pread64, old, record + 2, length, at) < 0 || write(undo, record, 2 * sizeof(long) + length) < 0) abort();
    close(old), close(undo), free(record);
}

/* Whether this is the call in which the power is to fail. */
static int is_last_call(int file) {
    return knobs->calls_to_crash > 0 && is_chosen(file) && --knobs->calls_to_crash == 0;
}

static ssize_t volatile_write(int file, const void *buffer, size_t length, off64_t at) {
    pthread_mutex_lock(&undo_lock);
    int is_last = is_last_call(file);
    if (is_last || !(fcntl(file, F_GETFL) & O_DSYNC)) keep_undo(file, at, length);
    ssize_t result = syscall(SYS_pwrite64, file, buffer, length, at);
    while (is_last) pause();
    pthread_mutex_unlock(&undo_lock);
    return result;
}

static void forget_undo(int file) {
    char path[4200];
    pthread_mutex_lock(&undo_lock);
    for (int is_last = is_last_call(file); is_last;) pause();
    undo_path(file, path);
    unlink(path);
    pthread_mutex_unlock(&undo_lock);
}

/* For queued_io.c. */
int has_disk_faults(void) {
    return knobs->errors_left > 0 || knobs->hung || knobs->is_volatile || knobs->delay_us[READ] || knobs->delay_us[WRITE] || knobs->delay_us[SYNC];
}

ssize_t pread64(int file, void *buffer, size_t length, off64_t at) {
    return fails(READ, file, at, length) ? -1 : syscall(SYS_pread64, file, buffer, length, at);
}

ssize_t pwrite64(int file, const void *buffer, size_t length, off64_t at) {
    if (fails(WRITE, file, at, length)) return -1;
    return knobs->is_volatile ? volatile_write(file, buffer, length, at) : syscall(SYS_pwrite64, file, buffer, length, at);
}

/* A sync that fails has been carried out, as when only the device's flush reports an error. */
int fsync(int file) {
    if (knobs->is_volatile) forget_undo(file);
    int result = syscall(SYS_fsync, file);
    return fails(SYNC, file, 0, 1) ? -1 : result;
}

int fdatasync(int file) {
    if (knobs->is_volatile) forget_undo(file);
    int result = syscall(SYS_fdatasync, file);
    return fails(SYNC, file, 0, 1) ? -1 : result;
}

/* The name 127.1.2.3.example stands for the address 127.1.2.3. */
int getaddrinfo(const char *host, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
    const char *suffix = host ? strstr(host, ".example") : NULL;
    if (!suffix) return real(host, service, hints, found);
    char address[64];
    snprintf(address, sizeof address, "%.*s", (int)(suffix - host), host);
    usleep(knobs->lookup_us);
    return real(address, service, hints, found);
}
