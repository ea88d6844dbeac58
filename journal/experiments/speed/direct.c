// Times a log's write in three ways, with four writers on one disk: cc -O2 direct.c -o direct -lpthread && ./direct KIB
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
enum { WRITERS = 4, ROUNDS = 250, WAYS = 4 };
static const char *NAMES[WAYS] = {"buffered, fdatasync", "direct, fdatasync", "direct, O_DSYNC", "buffered, O_DSYNC"};
static const int FLAGS[WAYS] = {0, O_DIRECT, O_DIRECT | O_DSYNC, O_DSYNC};
static size_t len; static double took[WAYS][WRITERS * ROUNDS], cpu[WAYS][WRITERS]; static pthread_barrier_t together;
static double now(clockid_t clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static int order(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }
static void *writer(void *arg) {
  long me = (long)arg; char name[32], *bytes = aligned_alloc(4096, len); int files[WAYS];
  memset(bytes, 1, len); sprintf(name, "log-%ld", me);
  int blank = open(name, O_CREAT | O_WRONLY, 0600);
  for (int i = 0; i < ROUNDS * WAYS; i++) if (write(blank, bytes, len) < 0) abort();
  fsync(blank); posix_fadvise(blank, 0, 0, POSIX_FADV_DONTNEED);
  for (int way = 0; way < WAYS; way++) files[way] = open(name, O_WRONLY | FLAGS[way]);
  unlink(name);
  for (int round = 0; round < ROUNDS; round++) for (int way = 0; way < WAYS; way++) {
    usleep(1500); pthread_barrier_wait(&together);
    double began = now(CLOCK_MONOTONIC), spent = now(CLOCK_THREAD_CPUTIME_ID);
    if (pwrite(files[way], bytes, len, (way * ROUNDS + round) * len) < 0) abort();
    if (!(FLAGS[way] & O_DSYNC)) fdatasync(files[way]);
    cpu[way][me] += now(CLOCK_THREAD_CPUTIME_ID) - spent; took[way][me * ROUNDS + round] = now(CLOCK_MONOTONIC) - began;
  }
  return NULL;
}
int main(int count, char **words) {
  pthread_t threads[WRITERS]; len = (count > 1 ? atoi(words[1]) : 64) << 10; pthread_barrier_init(&together, NULL, WRITERS);
  for (long i = 0; i < WRITERS; i++) pthread_create(&threads[i], NULL, writer, (void *)i);
  for (int i = 0; i < WRITERS; i++) pthread_join(threads[i], NULL);
  for (int way = 0; way < WAYS; way++) {
    qsort(took[way], WRITERS * ROUNDS, sizeof(double), order);
    printf("%s: p50 %.0f, p90 %.0f, CPU %.0f us\n", NAMES[way], took[way][WRITERS * ROUNDS / 2], took[way][WRITERS * ROUNDS * 9 / 10], cpu[way][0] / ROUNDS);
  }
}
