# Detecting damage in memory

## Problem

Checksums cover the wire and the disk. A flipped bit in memory would go into the gradient and be
committed. The norm alone sees damage d at an amplitude a only as 2ad + d^2, and at 38 qubits a is
about 2e-6.

## What is checked

| Damage to | During | Check | Sees |
| --- | --- | --- | --- |
| psi | the whole step | the adjoint sweep returns psi to the initial basis state | d itself, since the sweeps are unitary |
| lam | H psi | the kernels add up all that they put into lam; so does a trip through lam afterwards | d itself |
| lam | the adjoint | its length, and its overlap with psi, are unchanged | 2ad + d^2 |
| psi | H psi with one vector | the digest before and after | any bit |
| psi | the forward pass with one vector | the norm | 2ad + d^2 |

We first meant to rely on the overlap of psi and lam for the second row. It weighs d by psi at that
place, which is exactly zero for 97% of an electron-conserving state. The plain sum costs one vector
addition for each vector stored.

A sector pass reads only the amplitudes in the sector, and writes them to other places. It used to overwrite
whatever lay there, so damage to psi outside the sector could vanish before the check at the end of the
adjoint, even if it had already gone into H psi. The first fault trial that damaged a sector run found it:
the step was committed with no retry. Such a pass now writes a NaN where it meets anything but zero. A second
sum of dropped squares, as for lam, would also do, but lam is rightly non-zero there and psi never is.

Running every step twice would see any bit, at half the speed. We did not build that.

## Terms that cancel

The tolerance of the sum and of the overlap was 1e-10 times the length of H psi. But their rounding follows what
the passes add, not what is left. A 24-qubit Heisenberg ring with J2 = -J1 and all spins along x has an H psi of
length 0.25 from terms that add up to 187, and nearly equal amplitudes, whose roundings all go one way. It was
called damaged 21 times in a row.

| Option | Healthy states | Promised damage |
| --- | --- | --- |
| A tolerance of 1e-10 times the length, as before | some fail | seen |
| The worst-case bound: roundoff x additions x sum of the weights x root of the number of entries | pass | missed: the bound is 1e-5 for that ring, against 2.5e-11 promised |
| Compensated sums in every kernel (not built) | still fail, as each addition into lam rounds by the size of a partial sum | seen |
| Between the two sizes, evaluate again and compare the bits | pass | seen, unless it repeats exactly and is below the bound |

We took the last. Rounding is reproducible here, which is what makes it work. Only such a step takes twice as long.
The weights are read from the stored passes, so stored plans need nothing new. The old floor of 1 on the length is gone too: for
a Hamiltonian of size 1e-6 it had hidden damage a million times larger than promised.
