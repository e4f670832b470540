# Singlet oxygen could not be asked for as E2g

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `--irrep E2g` or `A1g` of O2 was refused: "the point group D2h has no symmetry".

**Cause.** Hartree-Fock fell back to the subgroup, and the names went with it.

**Fix.** As for [Σ⁺](chemist-sigma-state-is-delta.md). In (8, 6), the averaged orbitals give both singlets within 0.3 mHa of the triplet's
orbitals.

**Test.** `tests/chemistry/test_wanted_state.py::test_the_singlets_of_oxygen_are_told_apart_in_an_active_space`
