# Memory traffic of rotated bases

**Problem.** With 32 busy threads of an EPYC (AVX2, 512 KiB of L2), [38-qubit shards](rotated-full-vector.md) gained 1.52 and 1.75 over release 0.3.0, where we wanted 2.0.
We blamed hops that fetch their band three times, and expected a blocked order to close the gap. It did not, and **both shards still miss 2.0**.

Times are nanoseconds of one thread for each double. A plain trip of one vector moves 16 bytes and takes 5.5 there.

## Where the time goes

One run of a `ladder-38` shard, with cycle counters around each step and both changes below (five middle orbitals). One hop and one turn back of each size stand for their kind.

| Step | Bytes (counted) | Their time | Measured |
| --- | --- | --- | --- |
| 17 hops between the spins, with 1 MiB of cache | About 1,200 | 410 | 297 |
| 20 hops within a spin | 0 | 0 | 182 |
| Layers | 0 | 0 | 112 |
| 37 trips of a vector by columns | 590 | 200 | 134 |
| The 10 blocks' gathers, scatters and clearing, and the constant | 280 | 96 | 38 |
| 15 sorts of a vector | 240 | 82 | 54 |
| Shuffles and frames | | | 122 |
| Electron passes | | | 119 |
| All, with idle threads | | | 1,103 |

The copies already beat the plain trip's rate. A hop within a spin never leaves the cache, yet takes 9 for about 61 products. At that rate the 95 products of a hop of 19 orbitals would take 14,
and it took 20.5. So even a perfect cache would save only about 80.

## The order of cores

[cache_model.py](rotated-traffic/cache_model.py) counts the fetches of a string at 19 orbitals. A *tile* is the cores that differ in the 10 lowest orbitals.

| Order of tiles | 512 KiB | 1 MiB | 2 MiB | EPYC, four runs | Xeon, one thread, three runs |
| --- | --- | --- | --- | --- | --- |
| Ascending | 3.73 | 3.18 | 2.56 | 20.5 (19.9 to 21.4) | 7.2 to 7.9 |
| Gray code | 3.63 | 3.00 | 2.44 | | |
| **By the electron count of the next 6 orbitals, up and down, and a Gray code above** | 3.79 | 2.98 | 2.14 | 18.6 (17.7 to 19.4) | 7.3 to 8.4 |
| The same with 8 | 3.89 | 3.16 | 2.46 | 18.5 (18.0 to 18.9) | 7.3 to 7.8 |
| With 6, and tiles of 8 orbitals | 3.35 | 2.83 | 2.42 | 19.6 (19.1 to 20.2) | |
| Annealed for 1 and 2 MiB, tiles of 11 | 3.94 | 2.66 | 2.20 | | |

Annealing found little more, since every core reaches out of its tile along each empty orbital. The chosen order gains 9% of a hop, or 2% of H psi. On the crowded Xeon it is within the noise.
Hops of at most 15,000 cores still ascend, so nothing changes up to 32 qubits. A sector's longer hops take the new order too. Its stops of 12 to 19 orbitals were no slower on the Xeon, where runs varied by 30%.

The order is part of the arithmetic, and a test pins it. The prefetches and the balance now derive from the times at which each string is used, so they hold for any order.
The EPYC's four runs differed in the prefetches' distance. [variants.py](rotated-traffic/variants.py) makes such comparisons.

## Other attempts

| Change | Result | Kept |
| --- | --- | --- |
| Sort both vectors in one loop, which also takes their overlap | Four passes that do little else took 40 for 53. Unchanged passes were up to 12% quicker in that single run too | Yes |
| Prefetch a string again after 700, 1,500, 3,000 or 8,000 cores | Means of 19.4, 19.5, 19.3 and 18.8, within the noise | 3,000, about as before |
| Turns store past the caches | 9.0 for 9.7 on the EPYC, but 4.9 for 3.8 on the Xeon | No |
| Columns prefetch 1, 2, 4 or 16 bands ahead, not 8. We suspected conflicts among bands that lie 16 MiB apart | 9.6 to 9.9 for 9.6 | No |
| Segments of 1,000 rows, not 4,096 | 9.0 for 9.6 in one run, and no change on the Xeon | No, for lack of repeats |
| More prefetches in the blocks' hops, or in their layers | 83.2 and 82.0 for 83.1 | No |

## Against release 0.3.0

Three rounds in turn on 32 threads of the EPYC, with a fresh seed. The host disturbed the first two. The shards ran on slices of a quarter and an eighth, with made-up amplitudes.

| Workload | 0.3.0 | Now | Gain of the medians | In the third round | Wanted |
| --- | --- | --- | --- | --- | --- |
| `ladder-28`, seconds of H psi through the command line, with equal energies | 3.90, 3.96, 3.83 | 1.97, 2.16, 1.80 | 1.98 | 2.13 | 1.6 |
| `ladder-38`, a shard of 512 | 2,007, 2,172, 1,872 | 1,498, 1,356, 1,134 | 1.48 | 1.65 | 2.0 |
| `su2-linear-38`, a shard of 512 | 2,014, 2,177, 1,748 | 1,066, 1,167, 940 | 1.89 | 1.86 | 2.0 |

The earlier 1.57 of `ladder-28` came from single passes in another sitting. These changes explain only a few percent of the difference.

## Small shards

`su2-linear-24` on 31 ranks put 227 MB on its busiest link with rotated bases, and 189 without. Its step was forecast 10% slower, on 12 ranks 1% slower, and on 32 only 1% quicker.
A plan for H does not know whether its ranks are even, so all shards under 2^21 doubles now keep electron passes.

## Fewer shuffles

Listing each shuffle's permutation showed that two of the four in `su2-linear-38` only reordered columns, at two trips of both vectors each. A visit sorts by a table and takes any order, so it now keeps that of the visit before it.
That leaves 3 trips of a vector for 11 (counted). In `ladder-38` one shuffle lost a trip and the next gained one, so it saves nothing.

These are two rounds in turn on the EPYC, as above, on a fresh seed. Our time limit cut off the third.

| Shard | 0.3.0 | Now | Of which shuffles | Gains |
| --- | --- | --- | --- | --- |
| `su2-linear-38` | 1,969, 2,121 | 1,053, 1,043 | 17, 16 | 1.87, 2.03 |
| `ladder-38` | 1,862, 2,046 | 1,221, 1,224 | 83, 84 | 1.52, 1.67 |

At 5.5 a trip, the change saves `su2-linear-38` about 44, or 4%. We did not time it by itself. Its gain of 1.95 and `ladder-38`'s of 1.60, put into the [budget](rotated-full-vector.md) by hand, project 14.2 and 10.8 days.

The [slower adjoint of `ladder-28`](rotated-measured.md) began with a shuffle of both vectors that 0.3.0 did not make. A visit named only four of the axes that it leaves lowest, and the adjoint chose two others. It now names them all.
In the same rounds, the adjoint of `ladder-26` took 1.29 and 1.19 s against 0.3.0's 1.22 and 1.28. In a run's first step it took 1.33 and 1.27 against 1.18 and 1.23. `ladder-28` was not timed again.

## What we would try next

`ladder-38` must lose another 200. These savings are estimates.

| Idea | Saves |
| --- | --- |
| Leave the columns sorted between two stops of rows, and fold frames into shuffles | 50 to 80 |
| Fit the leftover flips into the visits, so that the electron passes and three shuffles go | Up to 150, less the further bases |
| Step only the weights that a chunk reads. With AVX2, stepping is 90 of a core's 480 instructions within a spin | 20 to 30 |
| Let the threads of one L3 share a band, which needs pinned threads | Up to 55 |
| Add the constant while unsorting, and clear lam as the first hop opens its strings | 12 |
