# A model in small units is called converged far above its ground state

State: open

**Found by** independent testing of the changes to the inputs, by a model.

**How it showed.** `FciSolver` was 35% off for a hopping of 1e-6. `solve` of an FCIDUMP lacks its doubt.

**Cause.** Their tolerances are in hartree. Only lattices scale them.

**Fix.** None was tried yet.

**Test.** `tests/adapters/test_pyscf_minima.py::test_a_model_in_small_units_is_not_converged_above_its_ground_state`, an expected failure.
