# Sums that do not depend on their order

## Problem

Energies and gradients are sums over tiles, threads and ranks. Floating-point addition in an order
that follows thread timing or the rank count changes the last bit, and the run then drifts.

## Options

| Option | Why not |
| --- | --- |
| A fixed reduction tree over logical tile numbers | Tiles that are neighbours in the tree lie on different ranks in most layouts |
| A full superaccumulator, 67 words | 650 kB a rank for 1,200 angles, sent through every reduction |
| A window of fixed-point digits | chosen |

These were weighed on paper; only the last was built.

## Choice

Inside a tile, sums are ordinary doubles in an order that the plan fixes. Each tile's result is cut
off at 2^-144 and added to seven 32-bit digits held in 64-bit words. One sum is one cache line, and
sums add with plain integer `+`, so the network needs only an integer reduction. The eighth word
counts addends that were not finite or reached 2^68, so that an overflow becomes NaN, not a number.

## The norm is different

Energies are divided by the norm, so it too must have the same bits in any layout, but it is taken
in the digest's trip, which has no plan-fixed tiles. Each square is therefore rounded to a fixed grid
by adding a constant and reading the bits, which needs no conversion instruction. Our first choice of
grid, 2^-76, would have been wrong: in a uniform 38-qubit state every square is rounded the same way,
for a relative error of up to 2^-39, which is 5e-11 Ha on 30 Ha. Two grids in turn reach 2^-90.
