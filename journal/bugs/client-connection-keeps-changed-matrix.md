# A connection answered with a matrix that was changed after an earlier call

State: fixed

**Found by** independent testing of the client, by a model.

**How it showed.** A gate's matrix was scanned in place. The gradient of a saved copy of the best circuit was then that of the scan's last matrix.

**Cause.** A session was found by the problem's bytes, but kept the caller's arrays, and planned from them again when a gradient was first wanted.

**Fix.** A session plans from the bytes that were hashed. Checking, building, composing, binding and inverting a circuit copy its matrices, and a lattice's Hamiltonian is copied like any other.

**Test.** `tests/api/test_shared_connections.py::test_a_matrix_that_is_changed_after_a_call_changes_no_later_answer`, and the two after it.
