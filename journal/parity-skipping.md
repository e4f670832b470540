# Skipping odd excitation levels in the sweeps

## Problem

Until its singles, a UCCSD state has only even excitation levels. The exchange left those zeros out, but both sweeps copied and rotated them.
This design keeps the whole sector, so that H psi and everything else stay as they are. [Strips](strips.md) has the machines and the units.

## Options

The parity is a fine pattern. In a stored row it changes every few doubles, unless the lowest columns are all occupied or all virtual.

| Option | Verdict |
| --- | --- |
| One more label for the blocks of a pass | Not built. It halves rotations and scratch, but nearly every cache line is still read and written, and copies were the larger cost |
| Only virtual orbitals at the lowest bits | Not built. Runs would have at most 70 doubles, and the parities of a point group would need other bits |
| A second stored format, with a conversion before the singles | Not built. Remaps, direct exchanges, saved states and digests would all have to know it |
| Sort each strip by the parity, inside one kernel call | Chosen. A strip keeps its addresses, so sorting is local to a tile and shares the first pass's trip |

The price is that the first and last pass of each call read whole strips and permute them. Alone in its call, a forward pass of `uccsd-mp2-30` took 3.4 ns instead of about 1.6.
So runs of under 24 gates between exchanges are not sorted.

## What it gains

Trips of both sweeps, counted from plans for one rank:

| Circuit | Blocks alone | Strips, and blocks for the singles |
| --- | --- | --- |
| `uccsd-30` | 69 | 38 + 12 |
| `uccsd-32` | 81 | 43 + 15 |
| `uccsd-pennylane-30` | 148 | 84 + 12 |
| `uccsd-mp2-30` | 464 | 135 + 12 |

A parity halves each pass, and also lets a tile have one more dimension. By itself it gained 1.37 for `uccsd-30` and 1.8 for `uccsd-mp2-30`, in the C prototype on the Xeon.
With direct exchanges little is left: on 4 ranks `uccsd-mp2-30` falls only from 493 trips to about 340.

## Traps

- **A search that takes every gate it can** would run a single early, and lose the parity for all later doubles. So the gates are cut wherever one doubles a reach that has lasted for 24 gates.
  That also keeps a qubit unflipped for as long as it can be.
- **Bits must not depend on where calls end**, and the placement decides that. So a strip that the adjoint visits for the last time is restored at once. At first we restored and
  sorted all strips whenever one more qubit became idle, and permutations took 13% of the kernel on 400 gates. Now early passes use the masks of later ones, and restore only the strips that leave.
- **Damage.** Skipped amplitudes are never zeroed, only permuted. The forward checksum ignores order, so it misses none of them, and the adjoint's sums of squares cover all of memory.
