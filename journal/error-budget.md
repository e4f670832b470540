# One proven budget for all that the compiler removes

The compiler removes rounding errors from circuits and operators, since they hide sectors. Four fixes of 0.5.0 each added one multiplier of those errors, in
its own place, and each missed another. Small errors were also held only to a random state's spread, if that bought a sector.

## Decision

`compiler/removal.py` computes all multipliers from the problem, and nothing but the proof decides. [Lowering](../docs/internals/lowering.md#what-multiplies-an-error) has the table.
`Graded`, `_sparingly`, `without_estimates`, `operator_share`, `steepest_slope`, `largest_unit` and the weight 100 are gone.

The derivative's bound needs no case for any gate. The error of a mean is a trigonometric sum in each parameter, bounded by 2 e times the size everywhere. Bernstein's inequality
then bounds its derivative by the highest frequency, which is the sum of the slopes. Those must be of the gates as written: `rz(-600 t) ry(e) rz(600 t)` has none left once `e` is gone.

| Question | Options | Taken |
| --- | --- | --- |
| A loss's weights | Put them into the problem: changes old runs' identities, and each new weight compiles. Plan every loss for 1e4: inexact circuits lose their sector in every loss. Check at each request | The check. A plan stores the largest weight that what it really removed allows, so most never compile again |
| H under a shared parameter | Divide its budget by the slopes, or by slopes over 8 | Over 8. UCCSD has slopes of 2, and k-UpCCGSD, LUCJ and Givens layers 4. Their plans for 28 qubits, on 1 and 8 ranks, are byte for byte those of 0.5.0 |
| H in an evolution, whose state meets unknown operators | Remove nothing: the mapping's residues of 1e-18 of H's size then cost every molecule its sector. 1.6e-16 of its size: fitted weights miss by 3e-16 to 6e-16, so rotated bases are lost. 1e-15 | 1e-15, of which the residues get an eighth each |
| H in a spectrum | As in an evolution, or as in an energy | As in an energy. A pole moves by no more than what is removed. A value at a small broadening multiplies that, as it does the arithmetic's own rounding |

## Cost

Transpiled circuits of the corpus (seeds 0 to 219, 8 to 12 qubits) in which every qubit keeps a conserved count, under a Heisenberg chain:

| H's size | None | 23 | 72 | 300 |
| --- | --- | --- | --- | --- |
| 0.5.0 | 219 | 216 | 212 | 200 |
| Now | 219 | 204 | 179 | 141 |

Circuits that were not transpiled lose nothing, and nor do those of Qiskit's level 0 in the bases `cx, rz, sx, x` and `cz, u`: UCCSD in 26 qubits and 145,013 gates has no error at all.
Three large circuits that 0.5.0 kept in their sector now get the full vector, under a local operator of the size 90:

| 28 qubits, level 2 | Gates | Charged | Noise | Allowed |
| --- | --- | --- | --- | --- |
| LUCJ on a line | 10,457 | 6.8e-13 | 4.0e-13 | 1.7e-13 |
| LUCJ on heavy-hex | 11,429 | 1.1e-12 | 4.5e-13 | 1.7e-13 |
| UCCSD with free parameters | 17,461 | 1.1e-13 | 1.6e-12 | 8.3e-14 |

Losses with large weights, evolutions and circuits on stored states remove at most 1.5e-15 from a circuit, so an inexact one loses its sector there.

## What might bring those sectors back

None of these is built.

| Idea | What was found |
| --- | --- |
| Errors that are odd under a parity or under conjugation count only at second order. Carry each snapped quarter turn through the Clifford frame to see that | It covers only what `SplitCircuit` removes. Of 60 corpus circuits, that was the largest part in 3. Most errors arise in rebuilding, whose frames keep no parity |
| What merging drops from an excitation's eight strings leaves the sector, so it is second order under a conserving H | That is all that UCCSD loses at level 1 in `cx` or `ecr` with `rz, sx, x`: 5e-14 to 7e-13. Promising for molecules, and no help under the operator above |
| Charge nothing that executing the same gates in doubles may get wrong, 4.4e-16 for each inexact gate | As one pool it is unsound: 600 ordinary gates would pay for the one turn by 9e-14 that a derivative shows. Step by step, and with a small carry on each wire, the one- and two-qubit steps of the three circuits exceed it by 1.6e-13, 6.5e-13 and 0. Heavy-hex has a single true error of 1.4e-13 |
| H's true half width for its size | Under a factor of 3 for water |
| Charge a rotation by half its angle | A factor of 2 outside rebuilding, which already does so |
| The measured spread of the state | It bounds the energy's error, about ten times tighter. A derivative needs the spread at shifted angles, which no step has |

## What the first version got wrong

- A plan with `drift` took its whole budget for spent, so it allowed no slope beyond the planned one. Ordinary parameters of random circuits were then refused, in about 25 tests. The check now multiplies the slopes by what the drift really is at those parameters.
- A growing run lowers its start again in each round. One of an earlier format may have removed more than today's budget, and so asked for `--replan`. It now lowers its start as its plan has it, and keeps that plan's `drift`.
- Four stored runs get other last digits after `--replan`, since less is removed from their starts, and their digests were pinned anew. With the former budget and steps forced, two of them still have the bits of release 0.3.0, which shows that to be the only cause.
