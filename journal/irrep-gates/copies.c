// Ways to copy blocks into 8 lanes and back, without rotations. Prints core-ns for each double.
//
//     gcc -O2 -march=native -fopenmp copies.c -o copies && OMP_PROC_BIND=true ./copies 104 256 scattered
//
// The arguments are a run's length (a multiple of 8), a block's rows, and where the runs lie:
// "scattered", "lanes" (the 8 lanes' runs are adjacent) or "blocks" (those of 4 consecutive blocks are).
#include <immintrin.h>
#include <omp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#define INLINE static inline __attribute__((always_inline))
#define EACH(k) _Pragma("GCC unroll 8") for (int k = 0; k < 8; k++)
enum { TO_WRITE = 1, BOTH_ENDS = 2, STREAMED = 4, SCRATCH = 8, FUSED = 16 };
typedef __m512d Vector;
static long width, height, slots[1024], *starts;
static double *state;

static void *huge(size_t bytes) {
  char *raw = mmap(0, bytes + (4 << 20), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(raw, bytes + (4 << 20), MADV_HUGEPAGE);
  return memset((void *)(((size_t)raw + (2 << 20) - 1) & -(2L << 20)), 0, bytes);
}

static long *permutation(long *found, long count) {
  for (long i = 0; i < count; i++) {
    long j = rand() % (i + 1);
    found[i] = found[j], found[j] = i;
  }
  return found;
}

INLINE void transpose(Vector *r) {
  Vector t[8];
  EACH(k) t[k] = k & 1 ? _mm512_unpackhi_pd(r[k - 1], r[k]) : _mm512_unpacklo_pd(r[k], r[k + 1]);
  EACH(k) r[k] = k & 2 ? _mm512_shuffle_f64x2(t[k - 2], t[k], 0xdd) : _mm512_shuffle_f64x2(t[k], t[k + 2], 0x88);
  EACH(k) t[k] = k & 4 ? _mm512_shuffle_f64x2(r[k - 4], r[k], 0xdd) : _mm512_shuffle_f64x2(r[k], r[k + 4], 0x88);
  EACH(k) r[k] = t[k];
}

INLINE long column_of(long step, int how) {
  return 8 * (how & BOTH_ENDS ? (step & 1 ? width / 8 - 1 - step / 2 : step / 2) : step);
}

// `at` has the 8 lanes' starts, and then those of the next row.
INLINE void read_row(long *at, Vector *line, int how) {
  EACH(k) _mm_prefetch(state + at[8 + k] + width - 1, _MM_HINT_T1);
  for (long step = 0; step < width / 8; step++) {
    long column = column_of(step, how);
    Vector r[8];
    EACH(k) _mm_prefetch(state + at[8 + k] + column, _MM_HINT_T1);
    EACH(k) r[k] = _mm512_loadu_pd(state + at[k] + column);
    if (how & SCRATCH) EACH(k) _mm_prefetch(line + width + column + k, _MM_HINT_T0);
    transpose(r);
    EACH(k) line[slots[column + k]] = r[k];
  }
}

INLINE void write_row(long *at, Vector *line, int how) {
  double staged[8][1032] __attribute__((aligned(64)));
  EACH(k) _mm_prefetch(state + at[8 + k], _MM_HINT_T1), _mm_prefetch(state + at[8 + k] + width - 1, _MM_HINT_T1);
  for (long step = 0; step < width / 8; step++) {
    long column = column_of(step, how);
    Vector r[8];
    if (how & TO_WRITE) EACH(k) __builtin_prefetch(state + at[8 + k] + column, 1, 3);
    else if (!(how & STREAMED)) EACH(k) _mm_prefetch(state + at[8 + k] + column, _MM_HINT_T1);
    EACH(k) r[k] = line[slots[column + k]];
    if (how & SCRATCH) EACH(k) _mm_prefetch(line + width + column + k, _MM_HINT_T0);
    transpose(r);
    EACH(k) _mm512_storeu_pd(how & STREAMED ? staged[k] + column : state + at[k] + column, r[k]);
  }
  for (int k = 0; k < 8 && how & STREAMED; k++) {
    long column = -at[k] & 7;
    _mm512_mask_storeu_pd(state + at[k], (1 << column) - 1, _mm512_load_pd(staged[k]));
    for (; column + 8 <= width; column += 8)
      _mm512_stream_pd(state + at[k] + column, _mm512_loadu_pd(staged[k] + column));
    _mm512_mask_storeu_pd(state + at[k] + column, (1 << (width - column)) - 1, _mm512_loadu_pd(staged[k] + column));
  }
}

// If FUSED, each row is replaced by the next block's as soon as it is written.
INLINE void copy_block(long *at, Vector *block, int how) {
  for (long row = 0; row < height && !(how & FUSED); row++) read_row(at + 8 * row, block + row * width, how);
  for (long row = 0; row < height; row++) {
    write_row(at + 8 * row, block + row * width, how);
    if (how & FUSED) read_row(at + 8 * (row + height), block + row * width, how);
  }
}

#define TIME(how)                                                                  \
  {                                                                                \
    double best = 1e9;                                                             \
    for (int repeat = 0; repeat < 4; repeat++) {                                   \
      double start = omp_get_wtime();                                              \
      _Pragma("omp parallel for schedule(static) num_threads(8)")                  \
      for (long b = 0; b < blocks; b++)                                            \
        copy_block(starts + 8 * height * b, scratch[omp_get_thread_num()], how);   \
      double seconds = omp_get_wtime() - start;                                    \
      best = seconds < best ? seconds : best;                                      \
    }                                                                              \
    printf("%-24s %.2f\n", #how, best * 1e9 / (blocks * height * width));          \
  }

int main(int count, char **arguments) {
  width = atol(arguments[1]), height = atol(arguments[2]);
  long doubles = 74L << 20, runs = doubles / (width + 1) & -8, rows = 8 * height, blocks = runs / rows - 8;
  long group = !strcmp(arguments[3], "lanes") ? 8 : !strcmp(arguments[3], "blocks") ? 4 : 1;
  long *places = permutation(calloc(runs, 8), runs / group);
  Vector *scratch[8];
  state = huge(8 * doubles + 4096), starts = calloc(runs, 8), permutation(slots, width);
  for (long i = 0; i < (blocks + 2) * rows; i++) {
    long block = i / rows, own = group == 4 ? block / 4 * rows + i % rows : i / group;
    starts[i] = (places[own] * group + (group == 4 ? block : i) % group) * (width + 1);
  }
  EACH(k) scratch[k] = huge(64 * width * (height + 2));
  TIME(0) TIME(TO_WRITE) TIME(TO_WRITE | BOTH_ENDS) TIME(SCRATCH) TIME(STREAMED) TIME(FUSED) TIME(FUSED | STREAMED)
}
