# A run stays crowded, and short of spare memory, after its machine returns

State: fixed

**Found by** an independent attempt (by a model), in a [record under faults](../record-0.5.0/earlier.md). It costs time, and changes no bit.

**How it shows.** Five nodes have two slots and 1.1 GiB each. A run of 24 complex qubits keeps four states, and has four ranks on four machines, and `spares=1`. One machine is killed, and is back five seconds later.
The ranks have meanwhile started on three machines, with 181 MiB of spare memory each where 261 are of use. They stayed so for the last six steps, which sent 2,312 MiB instead of 1,928.

**Cause.** `Reservation.has_more_spare_memory` looks only at the machines that the run holds. Nothing spread as many ranks over more machines.

**Fix.** After a commit, a run that is short of spare memory also works out what its ranks would get if they were dealt anew. It starts new ranks if that is a quarter of the useful amount more, once for each set of machines.

**Test.** `tests/cluster/test_spare_memory.py::test_crowded_ranks_start_again_once_for_machines_that_give_them_spare_memory` tests the decision alone.
In a test on real nodes the ranks spread, but they did so without the fix too, so the case above has not been repeated.
