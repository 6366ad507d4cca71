// Loaded into every router. The checker sets the knobs through a shared file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
enum { WALL, MONOTONIC, FREEZE, KILL, SLOW, ERRORS };
static long long unset[8];
static volatile long long *knob = unset;
#define REAL(f) static __typeof__(f) *real; if (!real) real = dlsym(RTLD_NEXT, #f)
__attribute__((constructor)) static void attach(void) {
    int file = open(getenv("RECORD_KNOBS"), O_RDWR);
    if (file >= 0) knob = mmap(0, 64, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), close(file);
}
static void shift(struct timespec *t, long long by) {
    long long ns = t->tv_sec * 1000000000LL + t->tv_nsec + by;
    t->tv_sec = ns / 1000000000, t->tv_nsec = ns % 1000000000;
}
int clock_gettime(clockid_t clock, struct timespec *t) {
    REAL(clock_gettime);
    if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC) return real(clock, t);
    long long by, which = clock == CLOCK_REALTIME ? WALL : MONOTONIC;
    do by = knob[which], real(clock, t); while (by != knob[which]);
    return shift(t, by), 0;
}
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *lock, const struct timespec *until) {
    static __typeof__(pthread_cond_timedwait) *real;
    if (!real) real = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2") ?: dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    struct timespec t = *until;
    shift(&t, -knob[t.tv_sec > 1000000000 ? WALL : MONOTONIC]);
    return real(condition, lock, &t);
}
static void freeze(const void *data, size_t size) { // The same as a SIGSTOP from outside that comes at this instant.
    if (knob[FREEZE] && memmem(data, size, "\"message\"", 9)) knob[FREEZE] = 0, raise(SIGSTOP);
}
ssize_t write(int file, const void *data, size_t size) { REAL(write); freeze(data, size); return real(file, data, size); }
ssize_t writev(int file, const struct iovec *parts, int count) {
    REAL(writev);
    for (int i = 0; i < count; i++) freeze(parts[i].iov_base, parts[i].iov_len);
    return real(file, parts, count);
}
static int disk_fails(int sync) {
    if (knob[KILL] && !--knob[KILL]) kill(getpid(), SIGKILL);
    while (sync && knob[SLOW]) usleep(20000);
    return knob[ERRORS] && !--knob[ERRORS] && (errno = EIO);
}
int fsync(int file) { REAL(fsync); return disk_fails(1) ? -1 : real(file); }
int fdatasync(int file) { REAL(fdatasync); return disk_fails(1) ? -1 : real(file); }
ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) { REAL(pwrite64); return disk_fails(0) ? -1 : real(file, data, size, at); }
ssize_t pwrite(int file, const void *data, size_t size, off_t at) { REAL(pwrite); return disk_fails(0) ? -1 : real(file, data, size, at); }
