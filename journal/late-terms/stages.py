"""A rough prototype, for 20 rows of which 5 are global: stages.py WORKLOAD TEMPERATURE

It starts from the planner's stages, and prints the price after each round of dynamic programming
and of annealing. We used temperatures of 0.03 to 0.05.
"""
# ruff: noqa: B007, B905, E731, E741

import itertools
import sys
from pathlib import Path

import numba
import numpy as np

from benchmarks.shard_time import problem_in
from qshard.compiler.planner import Planner
from qshard.compiler.sector.stages.search import StageSearch
from qshard.placement.dealing import split

found, cheapest = [], StageSearch.cheapest


def noting(search, *arguments):
    found.append((search._graph, cheapest(search, *arguments)))
    return found[-1][1]


StageSearch.cheapest = noting
planner = Planner(problem_in(Path(sys.argv.pop(1))), storage="sector")
planner._make_plan(split(planner.shapes(1)[0], 5, 0))
graph, path = found[0]
starts, edges, flips, touched = graph.starts, graph.edges, graph.flips, graph.touched
st = [(stage.top, stage.gates) for stage in path.stages()]
ax = [i for i in range(40) if np.bitwise_or.reduce(flips) >> i & 1]
sq = lambda m: sum((int(m) >> a & 1) << k for k, a in enumerate(ax))
F = np.array([sq(f) for f in flips])
N = len(F)
FIRST = 6
stage = np.zeros(N, np.int64)
for k, (t, g) in enumerate(st):
    stage[g] = k
tops = np.array([sq(t) for t, g in st])
succ = [[] for _ in F]
for g in range(N):
    for e in edges[starts[g] : starts[g + 1]]:
        succ[e].append(g)
ss = np.cumsum([0] + [len(x) for x in succ])
se = np.array([x for l in succ for x in l])
PC = np.bitwise_count(np.arange(1 << 20)).astype(np.int8)


@numba.njit(inline="always")
def dc(t, c):
    return 0.0 if c == 0 else 0.014 + 0.5 * (t + min(1.0, t * (1 << (c - 1)))) / 2


@numba.njit(inline="always")
def rc(d):
    return 0.0 if d == 0 else 0.058 + 0.5 * (1 - 1 / (1 << d))


def cost(stage, tops):
    return sum(
        dc(touched[g], PC[F[g] & tops[stage[g]]]) for g in range(N) if stage[g] >= FIRST
    ) + sum(rc(PC[a & ~b]) for a, b in zip(tops[FIRST - 1 :], tops[FIRST:]))


print("start", cost(stage, tops))
S = np.array(
    [sum(1 << i for i in c) for k in range(6) for c in itertools.combinations(range(20), k)]
)
idx = {int(m): i for i, m in enumerate(S)}
SUB = np.array(
    [([idx[int(m) ^ 1 << i] for i in range(20) if m >> i & 1] * 5 + [0] * 5)[:5] for m in S]
)
lo = len(S) - 15504


@numba.njit
def dp(order, top0, F, touched, S, SUB, PC):
    n = len(S)
    c = np.full(n, 1e9)
    c[top0] = 0
    src = np.zeros((len(order), n), np.int32)
    w = np.zeros(n, np.int32)
    for j, g in enumerate(order):
        c[:lo] = 1e9
        for i in range(lo, n):
            w[i] = i
        for i in range(n - 1, 0, -1):
            for s in SUB[i]:
                if c[i] < c[s]:
                    c[s] = c[i]
                    w[s] = w[i]
        for i in range(n):
            c[i] += rc(5 - PC[S[i]])
            if i:
                for s in SUB[i]:
                    if c[s] < c[i]:
                        c[i] = c[s]
                        w[i] = w[s]
        src[j] = w
        for i in range(lo, n):
            c[i] += dc(touched[g], PC[F[g] & S[i]]) + 1e-9 * ((i * 2654435761 + j * top0) & 255)
    i = lo + np.argmin(c[lo:])
    out = np.zeros(len(order), np.int64)
    for j in range(len(order) - 1, -1, -1):
        out[j] = S[i]
        i = src[j, i]
    return out


@numba.njit
def sa(stage, tops, T0, T1, moves, F, touched, starts, edges, ss, se, PC, ptop):
    K = len(tops)
    for m in range(moves):
        T = T0 + (T1 - T0) * m / moves
        if np.random.random() > ptop:
            g = np.random.randint(N)
            if stage[g] < FIRST:
                continue
            a = FIRST
            b = K - 1
            for e in range(starts[g], starts[g + 1]):
                a = max(a, stage[edges[e]])
            for e in range(ss[g], ss[g + 1]):
                b = min(b, stage[se[e]])
            if a == b:
                continue
            s = np.random.randint(a, b + 1)
            d = dc(touched[g], PC[F[g] & tops[s]]) - dc(touched[g], PC[F[g] & tops[stage[g]]])
            if d <= 0 or np.random.random() < np.exp(-d / T):
                stage[g] = s
        else:
            s = np.random.randint(FIRST, K)
            t = tops[s] ^ (1 << np.random.randint(20)) ^ (1 << np.random.randint(20))
            if PC[t] != 5:
                continue
            d = rc(PC[t & ~tops[s - 1]]) - rc(PC[tops[s] & ~tops[s - 1]])
            if s + 1 < K:
                d += rc(PC[t & ~tops[s + 1]]) - rc(PC[tops[s] & ~tops[s + 1]])
            for g in range(N):
                if stage[g] == s:
                    d += dc(touched[g], PC[F[g] & t]) - dc(touched[g], PC[F[g] & tops[s]])
            if d <= 0 or np.random.random() < np.exp(-d / T):
                tops[s] = t


A = (F, touched, starts, edges, ss, se, PC)
rng = np.random.default_rng(0)
T = float(sys.argv[1])
for it in range(12):
    key = np.arange(N) + rng.normal(size=N) * 20
    if it % 2:
        for g in range(N):
            key[g] = max([key[g], *key[edges[starts[g] : starts[g + 1]]] + 1e-6])
    else:
        for g in range(N)[::-1]:
            key[g] = min([key[g], *key[succ[g]] - 1e-6])
    order = np.lexsort((key, stage * (it > 0 or len(sys.argv) < 3)))
    order = order[stage[order] >= FIRST]
    out = dp(order, idx[int(tops[FIRST - 1])], F, touched, S, SUB, PC)
    ch = np.diff(out, prepend=-1) != 0
    tops = np.append(tops[:FIRST], out[ch])
    stage[order] = FIRST - 1 + np.cumsum(ch)
    c = cost(stage, tops)
    sa(stage, tops, T, 0.003, 20000000, *A, 0.01)
    print(round(c, 2), round(cost(stage, tops), 2), len(tops), end=" | ")
print(T)
