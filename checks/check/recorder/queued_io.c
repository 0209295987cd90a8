/* Linked into a library that gives faults to pread64, pwrite64 and fdatasync, this gives the same faults to the requests
 * that a process queues through AIO. Threads make those calls, and the results come back through the queue,
 * in any order. While the library's has_disk_faults() returns 0, the kernel gets the requests as usual. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((weak)) int has_disk_faults(void) { return 1; }

static long kernel(long number, long *with) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    return real(number, with[0], with[1], with[2], with[3], with[4], with[5]);
}

struct request {
    int file, is_write, flags;
    unsigned long buffer, length, at, tag;
    void (*report)(struct request *); /* It is called with the lock held. */
    long queue, result;
    struct request *next;
};

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_work = PTHREAD_COND_INITIALIZER;
static struct request *waiting;
static int spare_threads;

static void *serve(void *unused) {
    for (pthread_mutex_lock(&lock);; spare_threads++) {
        while (!waiting) pthread_cond_wait(&has_work, &lock);
        struct request *it = waiting;
        waiting = it->next;
        pthread_mutex_unlock(&lock);
        void *buffer = (void *)it->buffer;
        it->result = it->is_write ? pwrite64(it->file, buffer, it->length, it->at) : pread64(it->file, buffer, it->length, it->at);
        if (it->result < 0 || (it->flags & RWF_DSYNC && fdatasync(it->file))) it->result = -errno;
        pthread_mutex_lock(&lock);
        it->report(it);
    }
    return unused;
}

/* Each request has a thread, so that none waits for another's delay. */
static void begin(struct request request) {
    struct request *it = malloc(sizeof *it);
    pthread_t thread;
    pthread_mutex_lock(&lock);
    *it = request, it->next = waiting, waiting = it;
    if (spare_threads) spare_threads--;
    else if (pthread_create(&thread, NULL, serve, NULL)) abort();
    pthread_cond_signal(&has_work);
    pthread_mutex_unlock(&lock);
}

/* With AIO, the thread that submits requests also waits for them. */
static __thread struct submitter {
    long in_kernel, with_threads;
    struct request *ended;
    pthread_cond_t has_result;
} me = {.has_result = PTHREAD_COND_INITIALIZER};

static void tell_submitter(struct request *it) {
    struct submitter *submitter = (struct submitter *)it->queue;
    it->next = submitter->ended, submitter->ended = it;
    pthread_cond_signal(&submitter->has_result);
}

static long submit(long *with) {
    if (me.in_kernel || (!me.with_threads && !has_disk_faults())) {
        long taken = kernel(SYS_io_submit, with);
        if (taken > 0) me.in_kernel += taken;
        return taken;
    }
    for (long i = 0; i < with[1]; i++, me.with_threads++) {
        struct iocb *it = ((struct iocb **)with[2])[i];
        begin((struct request){it->aio_fildes, it->aio_lio_opcode == IOCB_CMD_PWRITE, it->aio_rw_flags, it->aio_buf,
                               it->aio_nbytes, it->aio_offset, it->aio_data, tell_submitter, (long)&me});
    }
    return with[1];
}

static long get_events(long *with) {
    long count = 0;
    if (!me.with_threads) {
        if ((count = kernel(SYS_io_getevents, with)) > 0) me.in_kernel -= count;
        return count;
    }
    pthread_mutex_lock(&lock);
    for (; count < with[1] || (me.ended && count < with[2]); count++, me.with_threads--) {
        while (!me.ended) pthread_cond_wait(&me.has_result, &lock);
        struct request *it = me.ended;
        ((struct io_event *)with[3])[count] = (struct io_event){.data = it->tag, .res = it->result};
        me.ended = it->next;
        free(it);
    }
    pthread_mutex_unlock(&lock);
    return count;
}

long syscall(long number, ...) {
    long with[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) with[i] = va_arg(list, long);
    va_end(list);
    switch (number) {
    case SYS_io_submit: return submit(with);
    case SYS_io_getevents: return get_events(with);
    default: return kernel(number, with);
    }
}
