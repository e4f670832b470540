# Givens rotations as shears, in windows that stay in L1

"ns" is processor nanoseconds of one thread for each stored double, on a shared Emerald Rapids. A *turn* is one rotation of every amplitude, so a Givens rotation is about half a turn.

## Problem

On a real shard of `lucj-38` on 512 ranks both sweeps took 459 ns, four times their multiply-adds. Each rotation went through a block in L2. To keep that block small, the adjoint had tiles of 12 orbitals,
and so five passes for an orbital rotation where three would do. [Two shears alone](phased-shears.md) had gained nothing with AVX-512, because the loop waited for L2.

## Design

A mock-up in C++ had shown that windows in L1 gain 1.4, and shears 1.13 more. It knew only neighbouring orbitals, no signs, and no derivative by the axis. Those three shaped the real kernel.

| Question | Options | Choice |
| --- | --- | --- |
| A kernel of its own, or a step inside the kernel of blocks? | Its own could keep bands transposed between passes. Blocks already know labels, ancillas, slices, skipping and the order of columns | Inside. A tile of one side makes each submatrix a plain list of strings, which is all that windows need |
| Pairs | One list for the whole tile, as in the mock-up, takes about 0.5 MB a pass, which is hashed in every step. Or a list for the window alone, read through each set's members | The second, which reuses the tables of blocks. It costs two more scalar loads a pair, in 23 instructions |
| Signs that differ between lanes, as an interleaved Jordan-Wigner string gives | An exchanging shear has no free factor to carry a sign. We first planned to track a frame of CZ gates between orbitals and spectators, once a step | The scales are vectors, with one for each lane, and are worked out for each block. The frame then needs no code. That takes about 100 cycles a rotation, beside 3,000 and more |
| Signs that differ between pairs, for orbitals that are not neighbours | A sign in the frame would change later lists of pairs with the angles | Four forms of the loop, which differ only in which multiply-adds subtract |
| Inverse scales | Tracking them beside the scales needs no division, but the two drift apart | Divide |
| The derivative by the axis | 4 more multiply-adds a pair, or a recursion from the diagonal sums Im <lam\|n\|psi> | The recursion. Measuring the diagonal once a block takes 3% of the adjoint |
| AVX2 has 16 registers of half the width | A vector of 8 lanes would spill its 4 factors and 4 sums | The loop is emitted for either width, and runs once for each half |

A pass may hold thousands of rotations that all shrink one scale. Each at most doubles a ratio of two, and the kernel squares that, so it applies the scales every 256 rotations.

## What each part gains

One pass of the real shard with 91 Givens rotations and 19 controlled phases, on 3 threads, with the variants in turn. The last column is a pass of 45 rotations.

| ns | Forward | Adjoint | Adjoint, 45 |
| --- | --- | --- | --- |
| The copies alone | 2.1 | 4.1 | 6.0 |
| One rotation at a time in L2, on the same tile of 14 | 13.9 | 30.1 | 17.6 |
| Shears, in sets of 100 KiB | 12.0 | 22.5 | 14.4 |
| Sets of 52 KiB | 10.5 | 21.5 | 13.5 |
| **Sets of 28 KiB** | 10.0 | 21.3 | 14.3 |
| Sets of 14 KiB | 10.6 | 20.5 | 13.6 |
| Sets of 8 KiB | 10.2 | 23.2 | 13.9 |

We had expected the size of a set to matter far more. On this machine it is flat from 8 to 52 KiB, so we took one that also fits an L1 of 32 KiB.
The larger tiles gain as much as the loop does: the adjoint went from 22 full passes to 12. Both sweeps fell from 459 ns to 312, and to about 273 with [a product as the start](product-start.md).

## Against release 0.4.1

Both sweeps of that shard with their shuffles and the product, and without late terms. The releases took turns on 4 threads, at a load of about 280 on 32 vCPUs, which costs large tiles more than small ones. No quiet machine was timed.

| ns | 0.4.1 | Now | Gain |
| --- | --- | --- | --- |
| AVX-512 | 446, 454, 462 | 303, 296, 306 | 1.47 to 1.53 |
| Compiled for AVX2 | 736, 749 | 461 | 1.6 |

**Roofline.** The 341 turns take 2 multiply-adds forwards and 6 in the adjoint, or 63 ns at the peak of 0.023. The 33 trips of passes and 12 of shuffles take 28 ns at 0.62. So the sweeps take three times the sum of both.
The shears by themselves take 0.135 ns a turn forwards and 0.31 in the adjoint, which is 2.9 and 2.2 times the peak. That peak is a whole core's, and here two busy threads share one.

## What is left

Samples of instructions put 61% of a heavy pass in the shears, 15% in its controlled phases, 16% in the copies, and 3% each in the scales and the checksum or the diagonal.
Within the shears the samples are spread evenly, with no wait that stands out.

| Idea | Verdict |
| --- | --- |
| Fold a controlled phase with one qubit outside the tile into that other qubit's scale. Its derivative is the diagonal sum that is tracked anyway | We count 4% of the sweeps. Not built |
| Several rotations on one load of registers | The mock-up gained nothing forwards, and lost in the adjoint. With four forms for each rotation it would also need branches inside the loop |
| Tiles of 15 | An orbital rotation takes three passes for any tile from two thirds of the orbitals to all but one. It would help only from 22 orbitals on |
