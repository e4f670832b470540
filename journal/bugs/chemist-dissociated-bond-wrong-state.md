# A broken bond ended in excited atoms, as the exact and converged state

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `solve` of OH at 7 to 10 Å gave O(1D) + H, 95 mHa high, with the same number as its exact energy. `FciSolver` did the
same for NH.

**Cause.** Without exchange between the atoms, the integrals keep the parity of each atom's up electrons. S² does not, so the doublet spans
several such symmetries. Each was searched alone, and the exact energy was confined to the winner.

**Fix.** The flips of S² count when symmetries of restricted orbitals are found. The exact energy is that of the user's target, and a
symmetric mean field fixes only an irrep of its point group. That gave the right energy but a mixed spin, because a degenerate quartet got
no penalty. So states up to 1.6 mHa above the start are now raised too.
A `Mole` with `symmetry` still gave O(1D), because qshard's own Hartree-Fock determinant chose the irrep. It now chooses nothing.

**Test.** `tests/chemistry/test_wanted_state.py::test_distant_atoms_couple_their_ground_states`,
`tests/chemistry/test_wanted_state.py::test_the_solver_couples_distant_atoms_too`
