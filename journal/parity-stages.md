# Naming a full vector's shards by parities

## Problem

Tiles had long been subspaces, so a CX gate cost no pass. It still cost remaps: the stage search
saw sets of qubits, and a CX onto a global qubit ended a stage. At 38 qubits on 512 ranks, a ring
of CX gates (`su2-circular`) took 19 remaps a sweep, where a chain took one, and a step sent 71 vectors.

## Options

1. **Layouts become linear maps.** Remaps, shuffles, slices, inner bits, digests, files and every
   reader of a state would learn parities. We did not build it.
2. **Layouts stay permutations, and the axes hold parities.** Passes already wrote their tiles back
   through linear maps, and `TileSearch` already took a stage as any subspace. Only the stage search was missing.

Option 2 took one file, and no change to the ranks or to what is stored. Its price is that the last
stage must have plain global qubits, so that the sweep ends with the qubits on the axes. We expected that to cost a remap.

## The search

Remaps with nine global bits, counted. A beam is (plans kept, subspaces kept within a stage, subspaces proposed for each plan).

| Search | `su2-circular` | `scramble` | Seconds |
| --- | --- | --- | --- |
| Stages of qubits | 19 | 21 | |
| Any last stage, greedy, from either end | 9 | 16 | under 0.1 |
| Any last stage, beam (6, 48, 4), from either end | 9 | 15 | 1 |
| Plain last stage, backwards, (6, 48, 4) | 9 | 16, with 9 gates left for the last | 1 |
| The same, (24, 16, 4) or (4, 200, 4) | 9 | 16, with 9 left | 2 to 3 |
| The same, (16, 128, 8) | 9 | 16, with 3 left | 6 |
| Plain last stage fixed first, the rest forwards, (16, 128, 8) | 9 | 16, with 3 left | 6 |
| First and last stage fixed first, the rest backwards | 9 | 16, with 7 left | 6 |
| **Backwards, (16, 128, 8), ranked near the start by the span of what is left** | **9** | **15** | 7 to 10 |

The plain last stage runs 72 gates of `scramble` instead of 92, and none fewer of `su2-circular`.
Counting gates was the wrong measure at the circuit's start: 58 gates fit one stage there if they lie on 29 qubits, and
38 do not if they lie on 38. The span is also what the first remaps send.

| Forward sweep, 38 qubits | Remaps by qubits | By parities | Passes by qubits | By parities |
| --- | --- | --- | --- | --- |
| `su2-circular`, 9 and 10 global bits | 19, 20 | 9, 10 | 61, 64 | 38, 39 |
| `scramble` | 21, 22 | 15, 16 | 63, 64 | 58, 51 |
| `excite`, on the full vector | 59, 64 | 39, 41 | 151, 145 | 144, 139 |
| `ladder` | 4, 4 | 4, 4 | 27, 25 | 27, 27 |
| `su2-linear` | 1, 1 | 4, 4 | 14, 15 | |

A step takes each remap three times, so this alone saves 30 vectors of `su2-circular` and 18 of `scramble`.

`excite` keeps its stages of qubits after all. It conserves both spins' parities, and the search makes those global. A quarter of the ranks then hold all that is not zero,
whereas stages of qubits spread it evenly. Counting the busiest link too, the planner prices the two at 25.6 and 17.1 remaps.

**Both searches stay.** Every plan by qubits is also one by parities, but the subspace search does not find it for
`su2-linear`. It grows a span one gate at a time, and misses the light cone that hill climbing over sets finds. The cheaper plan is taken.

## What went wrong

We assumed that passes could reach any chain of subspaces. Of about 1,250 random circuits of 8 to 24 qubits that took stages of parities, one in
ten needed one to three more remaps than it had stages, and a few had a tile wider than the shard.
A pass can mix axes only while they are local. The qubits that end global have never been local, seen from the end. So
if a stage needs only q0 + q1 of two of them, both axes must come in, and the stage is one dimension short. All failures had such a
stage, and no other circuit failed. The search now charges a dimension for each of these qubits that a
stage flips. After that, none of 249 plans failed.

For the same reason a tile just after the last remap may lie on up to five more axes than with stages of qubits, which happened in three plans of ten.
That limits how finely shards can be cut after a loss. A plan that leaves fewer than two bits gives way to stages of qubits.

With 32 ranks on a machine, treating its bits as inner ones used to save `scramble` 13% between machines (57.6 vectors).
Stages of parities use every local dimension, so that gain is gone, but the same placement sends 49.1.

## A circuit that keeps a parity

A parity that no gate flips is orthogonal to every stage, so it can be a global bit throughout, and half of the shards are then zero.
To store half as much, such an axis would be dropped instead. The gates are already written in a frame. The electron kernel already
skips the blocks that a parity rules out ([parity-tours.md](parity-tours.md)). What is missing is a last frame in the manifest.
