/* Gathers, works on and scatters strided tiles of a 256 MiB vector, in several ways.
   cc -O2 -march=native -fopenmp tile_traffic.c && ./a.out      (needs AVX-512; prints ms a pass) */
#include <omp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <x86intrin.h>

enum { BITS = 25, STREAM = 1, PREFETCH_WRITE = 2, NEXT_TILE = 4 };
static double *state, *scratches;

static double pass(uint64_t tile, int options, uint64_t run) {
  int bits = __builtin_popcountl(tile);
  uint64_t vectors = 1ul << (bits - 3), tiles = 1ul << (BITS - bits), taken = 0;
  uint64_t outer = ((1ul << BITS) - 1) & ~tile, inner = tile & ~7ul;
  double start = omp_get_wtime();
#pragma omp parallel
  {
    double *scratch = scratches + ((size_t)omp_get_thread_num() << 18);
    for (uint64_t i = __sync_fetch_and_add(&taken, run), next; i < tiles; i = next) {
      next = (i + 1) % run ? i + 1 : __sync_fetch_and_add(&taken, run);
      double *own = state + _pdep_u64(i, outer), *coming = state + _pdep_u64(next, outer);
      for (uint64_t j = 0; j < vectors; j++) {
        _mm_prefetch(own + _pdep_u64(j + 64, inner), _MM_HINT_T1);
        _mm512_store_pd(scratch + 8 * j, _mm512_load_pd(own + _pdep_u64(j, inner)));
      }
      for (uint64_t sweep = 0, asked = 0; sweep < 4; sweep++)
        for (uint64_t j = 0; j < vectors; j += 16) {
          __m512d rows[16], small = _mm512_set1_pd(1e-9);
          for (int k = 0; k < 4 && options & NEXT_TILE; k++)
            _mm_prefetch(coming + _pdep_u64(asked++, inner), _MM_HINT_T1);
#pragma GCC unroll 16
          for (int k = 0; k < 16; k++) rows[k] = _mm512_load_pd(scratch + 8 * (j + k));
#pragma GCC unroll 96
          for (int k = 0; k < 96; k++)
            rows[k & 15] = _mm512_fmadd_pd(rows[k & 15], small, rows[k & 15]);
#pragma GCC unroll 16
          for (int k = 0; k < 16; k++) _mm512_store_pd(scratch + 8 * (j + k), rows[k]);
        }
      for (uint64_t j = 0; j < vectors; j++) {
        __m512d value = _mm512_load_pd(scratch + 8 * j);
        if (options & PREFETCH_WRITE) __builtin_prefetch(own + _pdep_u64(j + 32, inner), 1, 3);
        if (options & STREAM) _mm512_stream_pd(own + _pdep_u64(j, inner), value);
        else _mm512_store_pd(own + _pdep_u64(j, inner), value);
      }
      _mm_sfence();
    }
  }
  return 1e3 * (omp_get_wtime() - start);
}

int main(void) {
  size_t bytes = (8ul << BITS) + ((size_t)omp_get_max_threads() << 21);
  state = aligned_alloc(2 << 20, bytes);
  madvise(state, bytes, MADV_HUGEPAGE);
  memset(state, 0, bytes);
  scratches = state + (1ul << BITS);
  uint64_t tiles[] = {0x7fff, 0x1ff003f, 0x1d5543f};
  int ways[][2] = {{0, 1}, {0, 4}, {0, 16}, {STREAM, 1}, {STREAM, 16},
                   {STREAM | NEXT_TILE, 16}, {PREFETCH_WRITE | NEXT_TILE, 16}};
  for (int tile = 0; tile < 3; tile++) {
    printf("%8lx", tiles[tile]);
    for (int way = 0; way < 7; way++) {
      double best = 1e9;
      for (int repeat = 0; repeat < 7; repeat++) {
        double time = pass(tiles[tile], ways[way][0], ways[way][1]);
        best = time < best ? time : best;
      }
      printf(" %6.2f", best);
    }
    puts("");
  }
}
