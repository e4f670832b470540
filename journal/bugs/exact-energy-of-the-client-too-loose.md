# The command's own full CI ended on a mixture of close states

State: partly fixed

**Found by** a model, against dense matrices. 0.3.0 has it too.

**How it showed.** For distant atoms, the exact energy that `solve` compares with was up to 6e-7 too high. Three states did not converge for 6 of 74 such molecules.

**Cause.** It stopped at a residual of 1e-7, or of 3e-6 by PySCF's solver, which any mixture of closer states has. A restart kept 8 vectors, fewer than the crowd.

**Fix.** The residual is 1e-10, and a small space's restart keeps 20. All 74 are within 1e-9, and a molecule of 10 orbitals takes 1.3 to 1.7 times as long.
Above a million determinants, `chemistry.exact_energy` still uses PySCF's solver and its tolerance. `solve` and `exact` use the ranks there.

**Test.** `test_the_clients_full_ci_tells_crowded_states_apart_too` in `tests/rank/test_eigen.py`.
