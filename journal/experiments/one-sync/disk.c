// Times one durable log write in each way that can tell damage from a tear. Six writers share the disk,
// and each begins a write every millisecond, or as soon as its last has ended.
// build: cc -O2 -pthread disk.c -o disk      usage: disk DIR BYTES SECONDS
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { WRITERS = 6, PAGE = 4096, LEN = 64 << 20, SLOT = 1 << 20, TIMES = 1 << 20 };
enum { GROWING_MARK, MARK, MIRROR, DIRECT_MIRROR, STAMPS, DIRECT_STAMPS, WAYS };
static const char *names[] = {"growing+mark", "mark", "mirror", "direct-mirror", "stamps", "direct-stamps"};
static char *dir;
static int way, bytes, count;
static long written;
static double seconds, took[TIMES];
static pthread_barrier_t ready;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static long put(int fd, void *buffer, long len, long at) {
    if (pwrite(fd, buffer, len, at) != len) abort();
    return len;
}

static void *writer(void *number) {
    char log_path[999], mark_path[999], *buffer = aligned_alloc(PAGE, SLOT);
    memset(buffer, 7, SLOT);
    sprintf(log_path, "%s/log%ld", dir, (long)number);
    sprintf(mark_path, "%s/mark%ld", dir, (long)number);
    int log = open(log_path, O_CREAT | O_RDWR, 0600), mark = open(mark_path, O_CREAT | O_RDWR, 0600);
    posix_fallocate(log, 0, LEN + 2 * SLOT);
    for (long at = 0; way != GROWING_MARK && at < LEN + 2 * SLOT; at += SLOT) put(log, buffer, SLOT, at);
    put(mark, buffer, PAGE, 0);
    fsync(log), fsync(mark), posix_fadvise(log, 0, 0, POSIX_FADV_DONTNEED);
    if (way == DIRECT_MIRROR || way == DIRECT_STAMPS) fcntl(log, F_SETFL, O_DIRECT);
    long len = ((way >= STAMPS ? bytes * 512L / 496 : bytes) + PAGE - 1) / PAGE * PAGE, at = 0, sum = 0;
    pthread_barrier_wait(&ready);
    for (double end = now() + seconds, began, turn = 0; (began = now()) < end; turn = !turn) {
        sum += put(log, buffer, len, at);
        if (way == MIRROR || way == DIRECT_MIRROR) sum += put(log, buffer, len, LEN + turn * SLOT);
        fdatasync(log);
        if (way <= MARK) sum += put(mark, buffer, PAGE, 0), fdatasync(mark);
        if (way >= STAMPS) put(mark, buffer, 32, 0);
        double time = now() - began;
        took[__sync_fetch_and_add(&count, 1) % TIMES] = time * 1e3;
        if (time < 9e-4) usleep((9e-4 - time) * 1e6 * 2 * drand48());
        at = at + 2 * len > LEN ? 0 : at + len;
    }
    __sync_fetch_and_add(&written, sum);
    close(log), close(mark), unlink(log_path), unlink(mark_path);
    return 0;
}

static int order(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    dir = argv[1], bytes = atoi(argv[2]), seconds = atof(argv[3]);
    printf("%d B:", bytes);
    for (way = 0; way < WAYS; way++) {
        pthread_t threads[WRITERS];
        count = written = 0;
        pthread_barrier_init(&ready, 0, WRITERS);
        for (long i = 0; i < WRITERS; i++) pthread_create(threads + i, 0, writer, (void *)i);
        for (long i = 0; i < WRITERS; i++) pthread_join(threads[i], 0);
        qsort(took, count, sizeof *took, order);
        // The median and p99 in ms, and the bytes written for each byte logged.
        printf(" %s %.2f/%.2f x%.2f", names[way], took[count / 2], took[count * 99 / 100], 1. * written / count / bytes);
    }
    return puts("") < 0;
}
