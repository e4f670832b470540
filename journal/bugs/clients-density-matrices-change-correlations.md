# Density matrices turned a bare circuit's spin correlations into those of orbitals

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A singlet of two qubits had `spin_spin[0, 1]` of 0 for -0.75 once `density_matrices=True` was added.

**Cause.** `analyze` took that keyword as a statement that there are electrons.

**Fix.** Only a molecule, `electrons` or `spin_order` says so, as the guide has it.

**Test.** `test_density_matrices_leave_a_bare_circuits_qubits_spins` in `tests/api/test_sameness.py`
