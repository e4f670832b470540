# The allowance for X2C hid a changed field

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** HI in a field of 5e-10 and the same orbitals got the old energy, 1.4e-9 off, with the warning about rounding.

**Cause.** The allowance was 1e-10 of all added terms, which are 130 hartree there.

**Fix.** Equal orbitals get no allowance, and others a fifth of that.

**Test.** `test_a_heavy_atoms_relativistic_core_may_round_otherwise` in `tests/api/test_sameness.py`
