// Eight threads change parts of an array, which they keep or pass on. See ../small-sectors.md.
//     gcc -O2 -march=native -pthread migration.c && taskset -c 0-7 ./a.out
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

enum { THREADS = 8, LINES = 2880, PASSES = 500 };
enum { PLAIN, PREFETCH_TO_WRITE, LOAD_AND_STORE, PREFETCH, METHODS };
_Alignas(128) atomic_long arrived;
double *values;
int method, shift, order[LINES];

void *work(void *thread) {
    for (long pass = 0; pass < PASSES; pass++) {
        double *own = values + ((long)thread + pass * shift) % THREADS * LINES * 8;
        volatile double *each = own;
        if (method == PREFETCH_TO_WRITE)
            for (int line = 0; line < LINES; line++) __builtin_prefetch(own + 8 * line, 1, 3);
        if (method == LOAD_AND_STORE)
            for (int line = 0; line < LINES; line++) each[8 * line] += 1;
        if (method == PREFETCH)
            for (int line = 0; line < LINES; line++) __builtin_prefetch(own + 8 * line, 0, 2);
        for (int line = 0; line < LINES; line++)
            for (int k = 0; k < 8; k++) each[8 * order[line] + k] += 1;
        arrived++;
        while (arrived < THREADS * (pass + 1)) {}
    }
    return 0;
}

int main(void) {
    values = aligned_alloc(1 << 21, 1 << 22);
    madvise(values, 1 << 22, MADV_HUGEPAGE);
    for (int k = 0; k < THREADS * LINES * 8; k++) values[k] = 0;
    for (int line = 0; line < LINES; line++) {
        int other = rand() % (line + 1);
        order[line] = order[other];
        order[other] = line;
    }
    for (shift = 0; shift < 4; shift += 3)
        for (method = 0; method < METHODS; method++) {
            pthread_t threads[THREADS];
            struct timespec start, end;
            arrived = 0;
            clock_gettime(CLOCK_MONOTONIC, &start);
            for (long k = 0; k < THREADS; k++) pthread_create(threads + k, 0, work, (void *)k);
            for (int k = 0; k < THREADS; k++) pthread_join(threads[k], 0);
            clock_gettime(CLOCK_MONOTONIC, &end);
            double us = (end.tv_sec - start.tv_sec) * 1e6 + (end.tv_nsec - start.tv_nsec) / 1e3;
            printf("shift %d, method %d: %.1f us a pass\n", shift, method, us / PASSES);
        }
}
