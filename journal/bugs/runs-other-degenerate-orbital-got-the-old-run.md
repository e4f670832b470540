# An active space with the other of two degenerate orbitals got the old run

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** LiH with `--orbitals 1,4` after `1,3` had its transition dipole along x, not y.

**Cause.** The allowance for orbitals that Hartree-Fock turns by chance did not ask whether they stay in the active space.

**Fix.** Each must lie mostly in the stored one.

**Test.** `test_the_other_of_two_degenerate_orbitals_is_another_active_space` in `tests/api/test_sameness.py`
