# Two shears for a phased rotation: not adopted alone

They were [built later](givens-windows.md), together with windows that stay in L1.

## Problem

LUCJ's sweeps are mostly phased rotations. One takes 12 operations for a complex pair, and 36 in the adjoint. Two shears take 8 instead of 12, if each qubit carries a real
scale. And the derivative by the axis can follow from the other sums, which saves 4.

## Measurement

Before building either, we timed [the loops alone](strips/shears_mock_up.patch), with no scales and so with wrong results. That bounds the gain.
Figures are core-nanoseconds a double for both sweeps, on the machines of [the entry on strips](strips.md).

| | As it is | No sums for the axis | And two shears |
| --- | --- | --- | --- |
| `lucj-24`, one thread of the Xeon | 151 | 150 | 154 |
| The same, compiled for AVX2 | 224 | 214 | 174 |
| `lucj-30`, 32 threads of the EPYC | 459 to 467 | 460 to 468 | 372 |

With AVX-512 the loop waits for L2, not for arithmetic. With AVX2 the shears gain at most 1.24 to 1.28.

## Choice

Neither was built. The sums gain nothing by themselves. For real shears we estimate 1.1 to 1.15 on the sweeps with AVX2, and a loss of 3% with AVX-512:

- Each pass must end by applying the scales, since saved states and checks need true amplitudes.
- A shear divides by the cosine, and magnifies rounding by as much. A pass with a rotation near a swap would need the old loop, which stored plans need too.
- Passes with unflipped qubits in their tile leave some amplitudes unrotated, which the scales would still change.

It remains the best lead for LUCJ on AVX2. With AVX-512 it is groups of gates that stay in L1, where a rotation takes 0.07 ns instead of 0.185.
