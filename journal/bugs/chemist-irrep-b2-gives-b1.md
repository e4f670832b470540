# A linear radical's B2 state was its B1 state

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** OH in 6-31G gave the same state for B1 and B2, with an overlap of 1, and the transition dipole of E1y lay along x.

**Cause.** Hartree-Fock's orbitals suit one component. Their labels were swapped for the other, but not the orbitals themselves.

**Fix.** The coefficients, the dipole and the orbitals to relax into are turned by 90° too, which changes no integral of H. Solving B2 in the orbitals of B1 was rejected, since the two components would get different energies.

**Test.** `tests/api/test_asked_states.py::test_each_component_of_a_pi_state_is_the_one_that_was_named`
