# On unequal machines, a simulation's audit compared no rehearsals

State: fixed

**Found by** independent testing of jobs on a standing cluster, by a model.

**How it showed.** On machines with three cores and one, a simulation ended `done` though one machine's rehearsals always differed.

**Cause.** Other seats gave another placement, and "cannot compare" counted as agreement. So did seats that had not moved.

**Fix.** A comparison is same, different or not comparable. After the third, ranks start with equal shares and no spare memory. If the state fits only in unequal shares, the run ends with a stored `unaudited` notice.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_a_simulation_s_rehearsals_are_compared_on_machines_with_unequal_cores`. The notice for a state that fits only in unequal shares has no test
