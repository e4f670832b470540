# The two spins got different active spaces of a restricted FCIDUMP

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `--active-space` on stretched N2, C2 or BN was off by up to 158 mHa, in silence.

**Cause.** The lowest determinant was an open shell, and orbitals were ranked for each spin apart.

**Fix.** Orbitals are ranked for the determinant whose Fock matrix they diagonalise. A first version took the lowest restricted determinant
where the file was sorted by irrep, and missed N2 at 2 Å by 147 mHa. Now the occupations are fitted to a diagonal Fock matrix. A given
reference whose open shells do not fit is refused.

**Test.** `tests/chemistry/test_wanted_state.py::test_both_spins_get_the_same_active_space_of_a_file`
