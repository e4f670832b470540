# Givens rotations as shears, in windows that stay in L1

"ns" is processor nanoseconds of one thread for each stored double, on a shared Emerald Rapids. A *turn* is one rotation of every amplitude, so a Givens rotation is about half a turn.

## Problem

On a real shard of `lucj-38` on 512 ranks both sweeps took 459 ns, four times their multiply-adds. Each rotation went through a block in L2. To keep that block small, the adjoint had tiles of 12 orbitals,
and so five passes for an orbital rotation where three would do. [Two shears alone](phased-shears.md) had gained nothing with AVX-512, because the loop waited for L2.
