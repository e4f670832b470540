# Naming shards by any commuting Pauli strings

## Problem

[Parities](parity-stages.md) made CX gates free, but a layer of rotations with CZ on all pairs after it still took a remap: 15 a sweep at 38 qubits on 512 ranks, and 31 for a real circuit of as many angles.
Counts on paper promised half of that, if a shard may be named by any commuting Pauli strings.

## What limits a stage

The names must commute with the stage's gates, and with the next stage's names, or no single remap leads there. So g names exist on n qubits if the matrix of anticommutations among those strings has rank at most 2(n - g).
Parities count the rank of the flips instead. For random strings that is 52 gates a stage against 29.

## How to run it

| Option | Verdict |
| --- | --- |
| Kernels and remaps that know Pauli strings | Not built: every reader of a layout would change |
| Quarter turns that make each stage's names diagonal, and stay in the frame | Not built. The frame drifts to a random one, in which RZ flips too, so a tile would hold half as many qubits |
| The same, and each stage first turns back all that its names allow | Built. Up to 2g more constant rotations a stage, a tenth more gates |

So nothing new is stored, and the ranks do not change. A stage named by parities turns the frame back wholly, and may then run gates with conditions. The first stage is always such a one.
A tableau loses the state's sign, so one amplitude is followed through the turns.

Names of a real vector must be symmetric. The search asks for one name more, and multiplies the antisymmetric ones in pairs. A complex vector loses nothing by that, since i is such a string. For three real families, ten names took as many remaps as nine.

## Each family by itself

A sweep's cost in whole remaps, by the planner's estimate, at 38 qubits with 9 global bits, and at 24 with 4. Circuits have about 1,200 angles. All are counts.

| Layers | 38, before | Now | 24, before | Now |
| --- | --- | --- | --- | --- |
| RY RZ, CZ on all pairs | 15.8 | 8.4 | 24.0 | 12.0 |
| RY, CZ on all pairs | 32.6 | 16.9 | | |
| RY RZ, a ring of CX | 8.5 | 6.3 | 13.0 | 9.0 |
| RY, a ring of CX | 19.0 | 12.7 | | |
| RY, CZ on a grid | 6.3 | 2.1 | | |
| RY RZ, CX on a grid | 5.2 | 5.2 | 9.0 | 8.0 |
| RY RZ, CX on heavy hex | 2.0 | 2.0 | | |
| RY RZ, CZ on heavy hex | 0.7 | 0.7 | 1.9 | 1.9 |
| 400 rotations about random strings on 6 qubits | 12.6 | 7.4 | 17.1 | 10.0 |
| `scramble` | 14.8 | 14.8 | 21.0 | 20.0 |
| `ladder` | 1.9 | 1.9 | 5.1 | 5.1 |

We had feared more passes. At 24 qubits CZ on all pairs takes 39 for 52, the ring 29 for 31, and the random strings 43 for 40. Qiskit's transpiled forms, in RZ, SX and CZ or ECR, lower to the same rotations.

## Measured

`benchmarks.limited_links` on 16 namespaces of 100 Mbit/s, in turn with 0.4.1, three runs of one timed step each. All ranks shared four cores with other work, so the link's time, from the kernel's counts, is the firmer figure. Energies agreed.
The new release also has the grid and kept states. Medians, with the worst step in brackets:

| Seconds | 0.4.1: step, link | New: step, link | Gain |
| --- | --- | --- | --- |
| RY RZ with CZ on all pairs, 22 qubits | 28.0 (28.2), 24.9 | 12.3 (12.5), 8.1 | 2.3, 3.1 |
| `ladder-24`, whose stages did not change | 17.7 (18.2), 13.1 | 12.4 (18.9), 8.1 | 1.4, 1.6 |

The names alone cut the first one's vectors from 5.4 to 2.9 GB a step, before packing. The new steps took 1.5 times their link's time, but their cores were then busy for 7 to 8 s. Quiet cores have not been tried.
At 38 qubits on 512 ranks the first is forecast at 242 s.

## Searching harder gains little

One search now proposes stages of both kinds. Its window follows the length of the stages, up to 1,024 gates. We then gave it more, on `scramble-38`. A beam is (plans kept, choices kept within a stage).

| Search | Remaps, and gates before the second | Seconds |
| --- | --- | --- |
| Parities, (16, 128) | 15, 110 | 10 |
| (64, 32), (128, 16) and (64, 256) | 15, 107 to 108 | 11, 17, 93 |
| Any strings, (32, 32) and (32, 128) | 15, 102 and 100 | 13, 42 |
| The first gates weighted an eighth, so that the search leaves them for a cheap first stage | 15, 104 to 106 | 13 |
| If the last stage could have parities too, (16, 128) and (128, 128) | 14 | 8, 72 |

Perhaps 85 gates before the second remap would save one. So **minutes of planning buy nothing here**, nor on grids, heavy hex or random pairs, where (8, 32) found what (16, 128) did. The plain last stage runs 61 gates where parities would run 94, and costs that remap.
H would have to read its blocks through parities to do without it.

With other names than parities, a beam that only counts gates was worse than one of parities: 15 remaps for 14 in the last row's setting. It spends axes early. Charging one and a half gates for an axis, and crediting half a gate for one that is free but must wait, made them equal.

So both searches now spend less than before. Stages of parities take a beam of about 11 at most, since 8 found `scramble`'s. Stages of qubits take an eighth of their effort at 38 qubits, which cost `ladder` 0.04 of a remap and saved 20 s a search.

A second greedy search took 0.1 to 0.25 s at 16 qubits, which is several steps. So it starts at 20.
