// G FMA/s of the inner loop: B keeps sources in registers, A keeps targets.
// P rows of W vectors, J columns at a time. g++ -O2 -std=c++17 -mavx512f -mpopcnt
#include <immintrin.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <vector>
using namespace std;
typedef __m512d V;
typedef unsigned short U;
#define UN _Pragma("GCC unroll 32")
const int ST = 2616;
typedef void (*F)(V*, const long*, V*, const double*, const unsigned*, const U*, int);
template <int P, int J, int W>
inline __attribute__((always_inline)) void up(V (&v)[P][W], V* y, const double* pan, const U* e) {
  V s[J][W];
  const double* q[J];
  double* t[J];
  UN for (int j = 0; j < J; j++) {
    t[j] = (double*)y + e[2 * j];
    q[j] = pan + e[2 * j + 1];
    UN for (int w = 0; w < W; w++) s[j][w] = ((V*)t[j])[w];
  }
  UN for (int i = 0; i < P; i++) UN for (int j = 0; j < J; j++) {
    V k = _mm512_set1_pd(q[j][i * ST]);
    UN for (int w = 0; w < W; w++) {
      s[j][w] = _mm512_fmadd_pd(k, v[i][w], s[j][w]);
      asm volatile("" : "+v"(s[j][w]));
    }
  }
  UN for (int j = 0; j < J; j++) UN for (int w = 0; w < W; w++)((V*)t[j])[w] = s[j][w];
}
template <int P, int J, int W, int PF>
void B(V* x, const long* st, V* y, const double* pan, const unsigned* bp, const U* ent, int n) {
  for (int b = 0; b < n; b++) {
    V v[P][W];
    const U *e = ent + 2 * bp[b], *z = ent + 2 * bp[b + 1];
    UN for (int i = 0; i < P; i++) UN for (int w = 0; w < W; w++) {
      v[i][w] = x[st[i] + b * W + w];
      if (PF) __builtin_prefetch(x + st[i] + b * W + w + W);
    }
    for (; e + 2 * J <= z; e += 2 * J) up<P, J, W>(v, y, pan, e);
    if (J > 2 && e + 4 <= z) {
      up<P, 2, W>(v, y, pan, e);
      e += 4;
    }
    if (J > 1 && e < z) up<P, 1, W>(v, y, pan, e);
  }
}
template <int P, int J, int W, int PF>
void A(V* x, const long* st, V* y, const double* pan, const unsigned* bp, const U* ent, int n) {
  for (int b = 0; b < n; b++) {
    V v[P][W];
    const U *e = ent + 2 * bp[b], *z = ent + 2 * bp[b + 1];
    UN for (int i = 0; i < P; i++) UN for (int w = 0; w < W; w++) {
      v[i][w] = x[st[i] + b * W + w];
      if (PF) __builtin_prefetch(x + st[i] + b * W + w + W);
    }
    for (; e < z; e += 2) {
      V s[W];
      const double* q = pan + e[1];
      UN for (int w = 0; w < W; w++) {
        s[w] = ((V*)((double*)y + e[0]))[w];
        asm("" : "+v"(s[w]));
      }
      UN for (int i = 0; i < P; i++) {
        V k = _mm512_set1_pd(q[i * ST]);
        UN for (int w = 0; w < W; w++) v[i][w] = _mm512_fmadd_pd(k, s[w], v[i][w]);
      }
    }
    asm volatile("" : "+r"(x)::"memory");
    UN for (int i = 0; i < P; i++) UN for (int w = 0; w < W; w++) x[st[i] + b * W + w] = v[i][w];
  }
}
F f[33];
template <int P, int J, int W, int PF, int K>
void reg() {
  f[P] = K ? A<P, J, W, PF> : B<P, (P * W + J * W > 30 ? 1 : J), W, PF>;
  if constexpr (P > 1) reg<P - 1, J, W, PF, K>();
}
V *x, *y;
double* pan;
// sides of na, nb modes; pairs inside the lowest ua, ub modes are covered elsewhere
double run(int na, int ua, int nb, int ub, int PM, int W) {
  auto side = [&](int n, int u, vector<int>& S) {
    vector<int> r(1 << n);
    for (int s = 0; s < 1 << n; s++)
      if (__builtin_popcount(s) == n / 2) {
        r[s] = S.size();
        S.push_back(s);
      }
    vector<vector<pair<int, int>>> L;
    for (int s : S) {
      L.emplace_back();
      int j = 0;
      for (int p = 0; p < n; p++)
        for (int q = 0; q < p; q++)
          if (p >= u) {
            if ((s >> p ^ s >> q) & 1)
              L.back().push_back({r[s ^ 1 << p ^ 1 << q], 2 * j + (s & 1)});
            j++;
          }
    }
    return L;
  };
  vector<int> SA, SB;
  auto LA = side(na, ua, SA), LB = side(nb, ub, SB);
  vector<unsigned> bp{0};
  vector<U> ent;
  for (auto& l : LB) {
    for (auto e : l) {
      ent.push_back(e.first * 8 * W);
      ent.push_back(e.second);
    }
    bp.push_back(ent.size() / 2);
  }
  double best = 1e9, fm = 0;
  int n = SB.size();
  for (int rep = 0; rep < (na + nb > 17 ? 20 : 150); rep++) {
    fm = 0;
    auto t = chrono::steady_clock::now();
    for (auto& l : LA) {
      int s = l.size(), k = (s + PM - 1) / PM;
      for (int c = 0; c < k; c++) {
        long st[32];
        int P = 0;
        for (int i = c * s / k; i < (c + 1) * s / k; i++) st[P++] = l[i].first * (n | 1) * W;
        f[P](x, st, y, pan, bp.data(), ent.data(), n);
        fm += P * bp[n] * 8. * W;
      }
    }
    best = min(best, chrono::duration<double>(chrono::steady_clock::now() - t).count());
  }
  return fm / best / 1e9;
}
template <int P, int J, int W, int PF, int K>
void t() {
  reg<P, J, W, PF, K>();
  printf("%c P%-2d J%d W%d pf%d:", K ? 'A' : 'B', P, J, W, PF);
  int c[][4] = {{8, 0, 8, 0}, {8, 4, 8, 4},  {8, 4, 8, 0}, {6, 0, 10, 0},
                {9, 0, 9, 0}, {10, 5, 9, 4}, {4, 0, 8, 0}, {3, 0, 7, 0}};
  for (auto& k : c) printf(" %5.1f", run(k[0], k[1], k[2], k[3], P, W));
  puts("");
}
int main() {
  char* p = (char*)aligned_alloc(2 << 20, 32 << 20);
  madvise(p, 32 << 20, MADV_HUGEPAGE);
  memset(p, 0, 32 << 20);
  pan = (double*)p;
  y = (V*)(p + (1 << 20));
  x = y + 2000;
  t<14, 2, 2, 1, 0>();
  t<14, 2, 2, 0, 0>();
  t<14, 1, 2, 0, 0>();
  t<12, 3, 2, 0, 0>();
  t<10, 4, 2, 0, 0>();
  t<8, 4, 2, 1, 0>();
  t<8, 2, 2, 0, 0>();
  t<6, 1, 4, 0, 0>();
  t<5, 2, 4, 0, 0>();
  t<5, 2, 4, 1, 0>();
  t<14, 1, 2, 1, 1>();
  t<14, 1, 2, 0, 1>();
  t<6, 1, 4, 1, 1>();
}
