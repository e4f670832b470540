# The command's own full CI ended on a mixture of close states

State: fixed

**Found by** a model, against dense matrices. 0.3.0 has it too.

**How it showed.** For distant atoms, the exact energy that `solve` compares with was up to 6e-7 too high. Three states did not converge for 6 of 74 such molecules.
The solver that served above a million determinants was also 3.4 hartree too high for a model whose pairs hop in a high band, when it was given that small space.

**Cause.** It stopped at a residual of 1e-7, or of 3e-6 by PySCF's solver, which any mixture of closer states has. A restart kept 8 vectors, fewer than the crowd.
PySCF's solver was also given a start that had next to nothing of determinants a few hartree above the lowest.

**Fix.** The residual is 1e-10, and a small space's restart keeps 20. All 74 are within 1e-9, and a molecule of 10 orbitals takes 1.3 to 1.7 times as long.
One solver serves all sizes, and keeps a subspace of over 4 GiB in a temporary file. With that, water in 1.7 million determinants took 109 s for 63, once each. Its start has at least 2e-5 as much of any determinant as of the lowest.

**Test.** `test_the_clients_full_ci_finds_crowded_and_hidden_states_too` in `tests/rank/test_eigen.py`.
