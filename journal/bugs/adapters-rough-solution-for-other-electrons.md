# `FciSolver.approx_kernel` answered for the electrons of the call before

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** After a solution for two electrons, a direct call for four returned the state of two.

**Cause.** It compared only the numbers of orbitals and roots with the last solution.

**Fix.** It follows that solution only if the electrons, the spin that is asked for and the irrep are the same too. Otherwise it solves anew.

**Test.** `tests/adapters/test_direct_calls.py::test_a_rough_solution_is_for_the_electrons_that_are_asked_for`
