// Makes the disk of a lab's machine slow or full, and its object stores slow. The lab loads this into the machine's process
// with LD_PRELOAD, so a node needs no switch for it, and a production node has none.
//
// The relay keeps the settings in the file that MERIDIAN_LAB_DISK names (see disk_faults.rs). While
// they are zero, every call passes straight through. Raw system calls are not seen.
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { BILLION = 1000000000 };
// The least time of a sync, whether the disk has been filled, if so its free bytes, and a read's time.
struct settings { int64_t sync_ns, is_full, free, read_ns; };
static struct settings healthy;
static volatile struct settings *disk = &healthy;

__attribute__((constructor)) static void start(void) {
    const char *path = getenv("MERIDIAN_LAB_DISK");
    int fd = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    if (fd < 0) return;
    void *shared = mmap(0, sizeof *disk, PROT_READ, MAP_SHARED, fd, 0);
    if (shared != MAP_FAILED) disk = shared;
    close(fd);
}

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (int64_t)time.tv_sec * BILLION + time.tv_nsec;
}

// When the disk will have made the reads that it has been given.
static _Atomic int64_t reads_end;
// The reads that this thread has begun lately, which are all that the cache holds.
enum { CACHED_READS = 1021, CACHED_NS = BILLION / 50 };
static _Thread_local struct read { int64_t place, ready; } cached[CACHED_READS];

// Queues a read, and returns when its bytes are there. Advice is never served from the cache, because
// two lookups share a page only in a lab's small files.
static int64_t begin_read(int fd, off64_t at, int is_advice) {
    int64_t place = at * 65521 + fd, time = now(), end = reads_end;
    struct read *read = &cached[(uint64_t)place % CACHED_READS];
    if (!is_advice && read->place == place && time < read->ready + CACHED_NS) return read->ready;
    read->place = place;
    do read->ready = (end > time ? end : time) + disk->read_ns;
    while (!atomic_compare_exchange_weak(&reads_end, &end, read->ready));
    return read->ready;
}

// A sync waits for the reads before it, but takes no read's turn.
static int64_t begin_sync(void) {
    int64_t time = now(), end = reads_end;
    return end > time ? end : time;
}

// Waits in short steps, so that a repair also ends the syncs that are under way.
static void finish_sync(int64_t began) {
    int error = errno;
    for (int64_t left; (left = began + disk->sync_ns - now()) > 0;)
        nanosleep(&(struct timespec){0, left < BILLION / 100 ? left : BILLION / 100}, 0);
    errno = error;
}

static int syncs_each_write(int fd) {
    int flags = fcntl(fd, F_GETFL);
    return flags >= 0 && flags & O_DSYNC;
}

// Whether a write would make a file grow by more than is free. With `at` negative, it writes at the
// file's position. The process's own output is on another disk.
static int overflows(int fd, off64_t at, size_t len) {
    struct stat64 file;
    if (!disk->is_full || (int64_t)len <= disk->free || fd <= STDERR_FILENO) return 0;
    if (fstat64(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    if (at < 0) at = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek64(fd, 0, SEEK_CUR);
    return at + (int64_t)len - file.st_size > disk->free;
}

static size_t total(const struct iovec *parts, int count) {
    size_t len = 0;
    while (count-- > 0) len += parts[count].iov_len;
    return len;
}

#define NEXT(name) \
    static __typeof__(name) *next; \
    if (!next) next = dlsym(RTLD_NEXT, #name)

#define SYNC(name) \
    int name(int fd) { \
        NEXT(name); \
        int64_t began = begin_sync(); \
        int result = next(fd); \
        finish_sync(began); \
        return result; \
    }

#define WRITE(name, at, len, ...) \
    NEXT(name); \
    if (overflows(fd, at, len)) return errno = ENOSPC, -1; \
    if (!(disk->sync_ns || disk->read_ns) || !syncs_each_write(fd)) return next(fd, __VA_ARGS__); \
    int64_t began = begin_sync(); \
    ssize_t written = next(fd, __VA_ARGS__); \
    finish_sync(began); \
    return written

#define SPACE(name) \
    int name(const char *path, struct name *space) { \
        NEXT(name); \
        int result = next(path, space); \
        if (result || !disk->is_full) return result; \
        space->f_bfree = space->f_bavail = disk->free / space->f_frsize; \
        return 0; \
    }

SYNC(fsync)
SYNC(fdatasync)
SPACE(statvfs)
SPACE(statvfs64)

ssize_t write(int fd, const void *bytes, size_t len) { WRITE(write, -1, len, bytes, len); }
ssize_t writev(int fd, const struct iovec *parts, int count) { WRITE(writev, -1, total(parts, count), parts, count); }
ssize_t pwrite(int fd, const void *bytes, size_t len, off_t at) { WRITE(pwrite, at, len, bytes, len, at); }
ssize_t pwrite64(int fd, const void *bytes, size_t len, off64_t at) { WRITE(pwrite64, at, len, bytes, len, at); }

ssize_t pwritev64(int fd, const struct iovec *parts, int count, off64_t at) {
    WRITE(pwritev64, at, total(parts, count), parts, count, at);
}

// Without this, a file that was given its length in advance could be written on a full disk.
int posix_fallocate(int fd, off_t at, off_t len) {
    NEXT(posix_fallocate);
    return overflows(fd, at, len) ? ENOSPC : next(fd, at, len);
}

// A file in object-stores/SITE opens after as many ms as object-stores/SITE.delay has bytes.
static void wait_for_store(const char *path) {
    static const char folder[] = "/object-stores/";
    const char *found = strstr(path, folder);
    if (!found) return;
    char setting[PATH_MAX];
    snprintf(setting, sizeof setting, "%.*s.delay", (int)(found - path) + (int)sizeof folder, path);
    struct stat64 delay;
    for (int64_t began = now(); !stat64(setting, &delay) && now() - began < delay.st_size * (BILLION / 1000);)
        nanosleep(&(struct timespec){0, delay.st_size < 100 ? BILLION / 1000 : BILLION / 20}, 0);
}

int open64(const char *path, int flags, ...) {
    NEXT(open64);
    va_list rest;
    va_start(rest, flags);
    mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
    va_end(rest);
    wait_for_store(path);
    return next(path, flags, mode);
}

int posix_fadvise(int fd, off_t at, off_t len, int advice) {
    NEXT(posix_fadvise);
    if (disk->read_ns && advice == POSIX_FADV_WILLNEED) begin_read(fd, at, 1);
    return next(fd, at, len, advice);
}

ssize_t pread64(int fd, void *bytes, size_t len, off64_t at) {
    NEXT(pread64);
    int64_t left = disk->read_ns ? begin_read(fd, at, 0) - now() : 0;
    if (left > 0) nanosleep(&(struct timespec){left / BILLION, left % BILLION}, 0);
    return next(fd, bytes, len, at);
}
