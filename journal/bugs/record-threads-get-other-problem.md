# Threads that shared a connection got the energy of another Hamiltonian

State: fixed

**Found by** independent testing of clients' recorded requests, by a model.

**How it showed.** A thread pool scanned Hamiltonians on one `Connection`. About one call in 600 returned the energy of a neighbouring one, with no fault.

**Cause.** A session stored its plan and then its hash. A second thread could read between the two, and upload the plan under the empty hash. The leader cached plans under whatever hash it was told.

**Fix.** A plan and its hash are one value that is never changed. The leader and each job server hash the plan that they receive. `Connection` no longer assumes that it alone evicts sessions.

**Test.** `tests/api/test_shared_connections.py::test_a_call_that_overtakes_another_threads_planning_gets_its_own_answer`, which holds one thread in the gap.
