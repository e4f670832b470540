# A loss's weight multiplied what was removed (K213)

State: fixed

**Found by** independent testing of the known bugs, by a model.

**How it showed.** `Loss(H, energy=2000)` was off by 6.0e-10, since a term of 3e-13 had been removed from H. The weights of fidelities and of the variance did the same to a circuit's errors, and so did the variance of a large operator by itself.

**Cause.** No plan knows the weights. The circuit's budget assumed 100, and H's assumed 1.

**Fix.** A loss's plan stores the largest weight that it is right for. A request or a new run with larger ones gets [a strict plan](../error-budget.md). A stored run keeps its plan until `resume --replan`.

**Test.** `tests/api/test_multiplied_errors.py`: the rows with weights, `test_the_weights_of_stored_runs_count` and `test_an_operator_s_residue_shows`.
