# An FCIDUMP's spin orbitals could be read as orbitals, and its ISYM be dropped

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** Real spin orbitals of an open shell, with no flag, were read as orbitals after a warning. An ISYM above 1 without a
fitting ORBSYM was dropped, and the ground state called converged.

**Cause.** Both were guesses.

**Fix.** Such indices are refused if they pair up. So is solving for an ISYM that cannot be
applied. Records that differ by rounding and the normalising of a start are told, and so now are [unknown keys](inputs-changed-in-silence.md).

**Test.** `tests/formats/test_fcidump_spins.py::test_real_spin_orbitals_that_pair_up_only_roughly_are_not_read_as_orbitals`,
`tests/chemistry/test_wanted_state.py::test_an_isym_that_cannot_be_applied_is_refused`
