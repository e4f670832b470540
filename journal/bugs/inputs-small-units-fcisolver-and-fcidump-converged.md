# A model in small units was called converged far above its ground state

State: fixed

**Found by** independent testing of the changes to the inputs, by a model.

**How it showed.** `FciSolver` was 35% off for a hopping of 1e-6. `solve` of an FCIDUMP lacked its doubt.

**Cause.** Their tolerances were in hartree. So were those of the survey of states, of the search for the reference, of the order of the
orbitals, and of the checks that integrals are Hermitian and fit their irreps. At 1e-6, every `ORBSYM` fitted.

**Fix.** All of them refer to the molecule's `energy_unit`, which is 1 unless the couplings add up to less than 0.5. The largest integral
alone would not do: k-points have small ones, and a model may have a large energy that all its orbitals share. Full CI leaves that energy
out. Nothing on a step's path has changed.

**Test.** `tests/chemistry/test_small_units.py`,
`tests/adapters/test_pyscf_minima.py::test_a_model_in_small_units_is_not_converged_above_its_ground_state`
