# A lattice in small units had a wrong exact energy, and went on with another's run

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** `heisenberg 4 j=1e-7` had an exact energy 29% too high, and `j=3e-7` on the same run returned the old energy as
converged. With `j=1e8` the exact energy did not converge.

**Cause.** The eigensolver's residual, the comparison of Hamiltonians and the tolerance of `converged` were absolute.

**Fix.** The eigensolver works in a power of two that suits the couplings, which is 1 for molecules. The other two scale with a small
Hamiltonian. An exact energy that an earlier release stored for a lattice is checked again.

**Test.** `tests/chemistry/test_lattice_units.py`,
`tests/api/test_nothing_in_silence.py::test_solve_refuses_another_hamiltonian_in_small_units`
