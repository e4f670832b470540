# A repeated `solve` answered for its stored integrals, determinants or circuit

State: fixed

**Found by** reading the manual's limits, by a model.

**How it showed.** H2 at 1.2 Å and 1.5e-8 Å further had one energy in one run, and so a slope of 0. There was only a warning.

**Cause.** Terms and determinants could differ by 1e-7 each, so that the same command goes on where PySCF rounds otherwise.

**Fix.** Differences above 1e-10 in all are refused, and so is another circuit. The allowance remains for the same atoms and basis, where the orbitals
explain the difference: the bare molecule's Hamiltonian is computed in both sets, and what is left must agree. Equal atoms alone would have let a weak
field pass.
A first version allowed that rest 1e-10, and refused HBr with X2C under other BLAS kernels, where it differed by 3e-10. The limit is now relative to its size.
The promises make this exception only for `solve`. So `exact` allows it only where qshard ran Hartree-Fock, and the input is thus the same.

**Test.** `tests/api/test_changed_inputs.py`, and `test_orbitals_that_round_otherwise_go_on_but_a_weak_field_does_not` in `tests/api/test_sameness.py`
