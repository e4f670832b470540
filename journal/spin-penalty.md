# A penalty on the spin in rotated bases

## Problem

`solve` adds w S⁻S⁺ to H wherever a higher spin could lie below its start, which is common for ADAPT-VQE. Its integrals between the spins are -w at [p, q, q, p] and 0 at [p, q, p, q], so they lack the symmetry of real orbitals.
The fit of [rotated bases](rotated-kernel.md) missed half of them, and the whole of H went through blocks instead. That also ruled out [even storage](even-tour.md).

## Options

With S = p⁺q + q⁺p and A = p⁺q - q⁺p, each pair of orbitals gives (S S - A A) / 2, with one factor in each spin. S S is like any other integral. We call the sum of A A the *exchange*.

| Option for the exchange | Count, at 20 orbitals | Verdict |
| --- | --- | --- |
| Complex bases, in which A is diagonal | A second plane for a real state | Not built |
| Pauli passes after the tour, as for any other left-over terms | A tour of their own, so about twice the bytes of H psi | Not built |
| **Pauli passes at the tour's own stops** | 190 flips of 4 terms. Every pair of rows is local at some stop, so nothing more is sent | Chosen |

Even storage turns the integrals by the last singles. The exchange is the same in any real basis that both spins share, so it needs no turning if their singles are alike, and adds nothing to the derivative of a shared angle.

| If the spins' singles differ | Count | Verdict |
| --- | --- | --- |
| Turn the exchange too | Each pair of rows then meets all pairs of columns: about 50 hops, where the whole tour has 9 | Not built |
| Rotate the columns by the difference at each stop, and back | 190 rotations, three times at each of three stops | Not built |

So UCCSD with a penalty gets rotated bases, but not even storage, since its singles have an angle for each spin.

A wrong guess: we first compared the two spins' singles by the numbers of their angles. Lowering gives every gate its own, so no circuit qualified. They are now compared as linear forms of the parameters.

## Measured

Seconds of H psi, in three steps on two busy cores, with a weight of 0.1. The energies agreed to 2e-14, and the bytes were the same.

| | Release 0.4.1 | Now | Now, without a penalty |
| --- | --- | --- | --- |
| `uccsd-28` on two ranks | 1.62, 1.51, 1.52 | 1.01, 0.94, 0.96 | 0.67, 0.64, 0.75 |
| `uccsd-32` on one rank | 38.8, 37.5, 38.4 | 19.4, 21.4, 23.7 | 15.6, 13.2, 13.9 |

## What remains

A penalty on Lz, and one on the spin while orbitals are optimised, still take blocks.
