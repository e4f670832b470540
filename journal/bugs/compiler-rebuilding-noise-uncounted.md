# Tiny differences that rebuilding removes count against no budget

State: fixed

**Found by** independent testing of the manual's promises, by a model.

**How it showed.** By reading, and then with 80,000 rotations by 9e-16 after an excitation. All are dropped, which moves the state by 3.6e-11, over the stated 2.1e-11. Three times as many would pass 1e-10.

**Cause.** While a transpiled circuit is rebuilt, a difference of at most 5e-16 times the root of the number of gates multiplied is taken for the arithmetic's own rounding.

**Fix.** Where such a difference grows with an angle, it is listed in the plan's drift and checked at the real parameters. An error that is no number no longer passes the test of the budget.

Counting the constant ones was tried and undone. With products of exact gates left free, the count came to 2e-17 to 3e-17 a gate for transpiled UCCSD. But it came to 5e-16 a gate for [a Trotter circuit](ranks-transpiled-trotter-loses-sector.md), which lost its sector although its energy had been right to 3e-13. Most of the count is the rebuilding's own rounding. Telling the two apart needs wider arithmetic.

Next the errors were [read from the angles](../rebuilding-noise/angle_errors.py) before anything is multiplied. The rebuilt circuit is used only if their sum and what was charged stay within 2.1e-11.
Up to 0.4.0 the plan's `rounding` left that sum out, and so was no bound. It now includes it, and no pass has changed.

We guessed that ordinary circuits have next to no such errors. That holds for excitations (under 5e-14 in 24 samples of the transpiled corpus), but not for resynthesised blocks.
For an XXZ chain on 12 qubits in `u` and `cz` gates from Qiskit's level 2, with ten pairs of couplings, scaled from about 1,000 gates to 54,000:

| What is counted | Sum, in 1e-11 | Why not |
| --- | --- | --- |
| Distances from multiples of pi/32, up to 1e-13 | 35 (one pair) | The larger ones are charged anyway |
| The same up to 1e-15 | 0.5 to 2.1 | Within a two-qubit block, 1.8e-15 is dropped too |
| The same up to what each block can drop | 2.2 to 3.8 | Many of a block's errors cancel |
| The norm of each block's first-order change | 1.1 to 2.0 | It misses `rx(0.25)` followed by `rx(9e-16 - 0.25)` |
| That, with nearly equal angles and sums about one axis | 1.8 to 3.0 | See below |

That missed an error which shows only in a product: `rx(0.25) h rz(0.125) h rx(8e-16 - 0.375)` was dropped uncounted, which comes to 1.6e-10 in the 2,000,000 gates that a file may have.

So the errors are now measured (`blocks/basis_errors.py`). Each one- or two-qubit step is multiplied out again in pairs of doubles, against the gates that it stands for.
For wider blocks, what is left out is counted in doubles, unless all their angles are exact. A bound from the number of inexact angles (`most_hidden`) spares short or exact circuits the measurement.
Adding up every pruned coefficient was tried first. It counted the same rounding many times over, and cut transpiled PennyLane excitations to 140,000-220,000 gates.

The longest circuit that keeps its sector, in thousands of gates, extrapolated from short ones:

| Circuit | Nothing counted | From the angles | Measured |
| --- | --- | --- | --- |
| Four XXZ chains in `u` and `cz`, level 2 | 13, 13, 15, 45 | 13, 13, 15, 36 | 13, 13, 15, 45 |
| Pauli evolutions in `u` and `cz`, level 2 | 5,500 | 170 | 260 |
| Bound LUCJ, level 1 | 6,600 | 4,400 | 560 |
| PennyLane's excitations with parameters, level 1 | over 10,000 | over 10,000 | 680 to 810 |

**What is not seen.** The rounding of a wide block's product in doubles, which any simulator in doubles has too.

**Test.** `tests/compiler/gates/test_angle_errors.py`, `tests/compiler/gates/test_rounding.py::test_many_leaks_that_rebuilding_cannot_tell_from_its_own_rounding`,
`tests/compiler/test_awkward_circuits.py::test_an_error_that_is_no_number_is_not_rounded_away`
