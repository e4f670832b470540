# Merged rotations, longer light cones, and loops for the adjoint

**Problem.** We wanted the sweeps of `su2-linear` 1.3 times as quick, and whole steps of it and of `ladder` 1.25 times. Stored plans had to keep their bits.
Times are processor nanoseconds for one double, on four threads of a busy virtual Emerald Rapids. Variants took turns, since sittings differ by 15%.

## Roofline

| `su2-linear-26`, before | Forward | Adjoint |
| --- | --- | --- |
| Rotations, and passes, weighted by the share that they visit | 868, 7.4 | 779, 6.9 |
| Multiply-adds at the peak of 0.023, which halves if the core's other thread multiplies too | 20 | 54 |
| Copies of tiles | 14 | 31 |
| Changes of coordinates | 2 | 6 |
| Register groups | 64 | 151 |

So groups take four fifths, at about three times the peak. One step of a tile costs this:

| | Forward | Adjoint | AVX2 forward | AVX2 adjoint |
| --- | --- | --- | --- | --- |
| A group of 1, which is a trip through L2 | 0.24 | 0.52 | 0.29 | 0.60 |
| A group of 3, with the switch | 0.29 | 0.68 | | |
| A group of 3, as a loop | 0.27 | 0.49 | 0.36 | 1.27 |
| A group of 6 | 0.44 | 1.09 | 0.74 | 2.28 |
| 7 merged rotations | 0.21 | 0.48 | 0.26 | 0.61 |
| 10 | 0.23 | 0.65 | 0.35 | 1.01 |
| 20 | 0.50 | 1.55 | 0.67 | 2.06 |

## Changes

| Each row adds to the one above | `su2-linear-26` | `ladder-26` | `scramble-24` |
| --- | --- | --- | --- |
| Before | 268 | | |
| Two nested light cones, followed to their ends | 218 | | |
| Groups that are one sequence take its loop (a later sitting, as are the next rows) | 198 | 358 | 504 |
| Merged rotations | 161 | | 453 |
| Three rotations in each group of the adjoint | 164 | 342 | 432 |

**The light cone stopped early.** It was sought among the first 512 gates, and held only those. In a staircase it goes on through every layer. Now the window only chooses the subspace.
A cone of a quarter of the state, and one of a 32nd inside it, leave `su2-linear-26` 642 weighted rotations in each sweep, where 596 is the least possible.
One cone left 704 with an eighth, 738 with a quarter and 863 with a half. Cones of a half and a 16th left 652. `ladder-28` only goes from 1,059 to 1,037.
On many ranks the stages already cut most of the cone, so later stages get none. We counted 10% for them, before the passes that they would add.

**Merging.** All rotations with one flip commute, and every RZ or ZZ gate flips only the imaginary axis. Two multiply-adds apply any number of them, and one more gives all derivatives.
A step goes through the whole tile, class by class, so that cosines, sines and sums stay in registers. It is then bound by L2. Inside a subtile each pair would need its own entries of a table, which we counted as no quicker.
Beyond 10 rotations a class has one pair, so a step takes at most 12. Merging gains less than its 38% of the multiply-adds, since the groups between merged steps are short.

**Loops.** The switch takes about 55 instructions for 24 multiply-adds, and a busy second thread leaves a core three a cycle. The loops for AVX2 take 41, and have the same bits.
Groups of three also cut `ladder-26`'s trips with AVX2 from 554 to 389. [On Zen 5](dense-kernels.md) the switch was as quick as straight code, and we could not time that processor again.

## Whole steps

32 vCPUs of an EPYC with AVX2, at `1ce15564`, in turn with release 0.4.1. The first energies agreed to all 11 decimals. The vCPUs waited for their host for 25 to 45 s in each new run, and for 40, 6 and 3 s in the old ones.

| Seconds, 0.4.1 and then new | Run 1 | Run 2 | Run 3 | Median gain |
| --- | --- | --- | --- | --- |
| `su2-linear-28` | 13.14, 9.58 | 12.36, 8.94 | 11.18, 9.00 | 1.37 |
| Its sweeps | 8.14, 4.65 | 7.70, 4.22 | 6.82, 4.54 | 1.75 |
| `ladder-28` | 9.19, 8.30 | 8.09, 7.81 | 7.69, 8.90 | 1.04 |

So `ladder` misses its target, and its worst run lost. It has nothing to merge and a short cone. H psi gained nothing here, and is now half of `su2-linear`'s step.

## Fewer passes: not found

A stage of `scramble` has 27 to 30 local dimensions, and tiles of 15 that share 6 cover 15, 24 and 33. So its three passes a stage are the fewest, and only fewer stages help.
At the rate above, copies are half of its adjoint: 48 passes at 4.5, of 406.

On paper only: a derivative cannot take fewer than one multiply-add, except by dividing by the angle's sine. Copies with AVX2 could take pairs of lanes, for about 3% of a step.
