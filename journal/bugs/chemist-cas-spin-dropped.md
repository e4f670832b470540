# A CAS object's `fcisolver.spin` was dropped

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `solve` of a triplet CASSCF gave a singlet.

**Cause.** Only `nelecas` was read, which PySCF leaves as it is.

**Fix.** CAS objects and `FciSolver` read spin and symmetry with the same functions. Singlet solvers count, and `wfnsym` is no longer
dropped where the integrals are slightly asymmetric.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_cas_object_has_the_spin_of_its_solver`,
`tests/chemistry/test_wanted_state.py::test_a_solver_for_singlets_chooses_the_singlet`
