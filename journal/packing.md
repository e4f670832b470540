# A width for each value on a grid

**Problem.** A plan may round psi and lam to a grid, which leaves a double 35 to 50 bits of content. The wire must drop the rest with no loss, at a small part of the 7 ns that the transport spends on a double.
[The packer](../docs/internals/exchange.md#the-packer) does so, and keeps [shared exponents](narrowing.md) for values that are not rounded.

## The code

Bits for each double of psi that is not zero, in the order of one rank's memory, on a step of 2⁻⁵⁸ (`python journal/packing/measure.py 58 WORKLOAD...`). Only the classes were built, and the rest are counts.
The molecules were trained, and have 28 qubits.

| Code | `uccsd` | `uccsd-mp2` | `lucj` | `su2-linear-24` |
| --- | --- | --- | --- | --- |
| Whole bytes for each value, and three bits for their number | 43.9 | 43.9 | 43.9 | 51.0 |
| One width for 16 values | 41.0 | 40.8 | 40.7 | 48.5 |
| One width for 8 | 40.8 | 40.7 | 40.6 | 48.8 |
| A class of 2 bits for each value | 42.1 | 41.9 | 41.5 | 48.0 |
| Of 3 bits | 40.5 | 40.4 | 40.2 | 48.3 |
| Of 4 bits | 40.6 | 40.6 | 40.6 | 49.2 |
| The packer, which chooses among those three for each chunk | 40.4 | 40.3 | 40.2 | 48.0 |
| An ideal code of each width, without regard to its neighbours | 40.3 | 40.3 | 40.2 | 47.6 |

We expected a width for each value to save three bits over blocks of 16, and it saves half a bit. Neighbours in memory are much more alike than we thought.
A prototype with blocks of 16 took 1.05 ns a double with AVX-512 and 1.6 with AVX2, so that 1.3% of the bytes costs 0.5 to 1.3 ns. We kept it, since plans round for links that limit the step.

**A step for each group.** Our first design took one step for a chunk from a sample of 64 values. But one buffer can hold psi and lam, whose steps differ by up to 2¹², or residues of eight bits.
Finding each group's lowest set bit exactly takes about two operations more than checking a given step, and an eighth of a bit. A sample now only decides whether to try, by the zeros at the end of 16 mantissas.

**In place.** Lanes fill their words at different times. If the decoder ran forwards it would need a word when its first bit is due, while the encoder can write it only after its last.
Run backwards, it needs each word just where the encoder wrote it, and it can also expand in place. So a link needs no third buffer.

**Two codecs.** The classes could carry unrounded values too, in about 57 bits for 59.2. That would take four times as long, so shared exponents stayed.

## Time

Nanoseconds a double, for a chunk of 256 KiB in the cache of a busy Xeon. Each is the least of 1,500.

| | Pack | Unpack | Unrounded, both ways | Narrowing, before |
| --- | --- | --- | --- | --- |
| AVX-512 | 0.89 | 0.71 | 0.40 | 0.39 |
| AVX2 | 1.50 | 1.38 | 0.60 | 0.59 |
| Neither, as on ARM | 4.8 | 4.4 | 1.64 | 1.64 |

The packer's figures have two calls from Python, which explain the 0.01. A vector takes about 52 operations on two ports, 8 of them to find the step. At 3 GHz that is 1.1 ns, so we are at 70% of this design's roofline.
We tried to fold the subnormal class into a masked addition. LLVM kept the separate move, and nothing changed. Permutations from a table now compress lanes with AVX2, for sparse chunks too.

Over loopback on 32 vCPUs of an EPYC, a remap on a grid went at 7.2 GB/s, and an unrounded one at 6.9. The cipher and the kernel save what the packer takes.

## On the wire

Megabytes of a committed step on 8 namespaces, counted at their interfaces, one step each. The first four were counted before [kept states](kept-states.md) sent residues, and the rest with those on both sides.

    python -m benchmarks.limited_links WORKLOAD... --machines 8 --mbit 0 --rounding none grid --steps 1

| Workload | No grid | Grid | Gain | Goal | Processor seconds, without and with |
| --- | --- | --- | --- | --- | --- |
| `uccsd-28`, trained | 756 | 515 | 1.47 | 1.45 | 3.9, 4.2 |
| `uccsd-mp2-28`, trained | 5,425 | 3,419 | 1.59 | 1.45 | 22.4, 28.9 |
| `lucj-28`, trained | 1,549 | 1,078 | 1.44 | 1.4 | 6.3, 6.0 |
| `ladder-24` | 2,293 | 1,751 | 1.31 | 1.25 | 7.6, 7.4 |
| `su2-linear-24` | 1,686 | 1,222 | 1.38 | 1.25 | 9.0, 9.1 |
| `scramble-24` | 9,637 | 7,152 | 1.35 | 1.25 | 26.2, 28.9 |

The interfaces counted 0.2 to 0.8% more than the steps' own `wire_bytes`. The times are single steps at a load of about 100 on 32 cores, and settle nothing about a few percent.

## What else is packed

| What | Result |
| --- | --- |
| Handovers | They go over TCP |
| Saved positions | Packed in blocks, since a disk and the copy to a second home are slower than the packer. A pause seldom finds a whole vector just rounded, so expect the 7.5% of shared exponents. Empty parts take 5% |
| Kept copies of psi | Not built. Their memory is reserved beforehand, and a rank's packed size has no bound but the whole. A copy need only be right to half a modulus, so one of a fixed, shorter width would serve better |

The time left of a running step weighs each phase's bytes by the share that it last took, or at first by the forecast's. The choice of a rank count still assumes a dense state.
