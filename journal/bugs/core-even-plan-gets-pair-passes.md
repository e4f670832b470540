# Without `--ranks`, a plan with even storage got another plan's Hamiltonian

State: fixed

**Found by** independent testing of the step, by a model.

**How it showed.** A gradient in 36 qubits on eight machines failed with an `AttributeError`. A training stored that plan, and could not be resumed.

**Cause.** One candidate for any network joins the gates for many ranks with the pair products of one. Even storage gets its derivatives from its own tour, and was not excluded.
Nor was a donor that leaves out terms. The joined plan also recorded the clean-up of the Hamiltonian that it had lost.

**Fix.** Both plans must apply all of H to the circuit's own state. The clean-up and the limits on drift come with the Hamiltonian.

**Test.** `test_a_plan_with_even_storage_keeps_its_own_tour` in `tests/rank/test_rare_placements.py`
