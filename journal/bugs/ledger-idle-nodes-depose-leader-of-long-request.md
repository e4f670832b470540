# Idle nodes deposed a leader after a brief cut, and a long request began again

State: fixed

**Found by** an independent attempt to break [our fix](ledger-cut-off-folder-leader-hands-over-late.md), by a model.

**How it showed.** A 45 s `evaluate` ran on two of seven nodes. Each cut of 6.5 s changed the leader of a folder ledger, and the request never ended.

**Cause.** The new rule counted nodes, and only those with the request's ranks were patient.

**Fix.** A standby first waits as long as the work has run on any node that does not ask for a new leader, as under its other rules.

**Test.** `tests/simulation/test_cut_off_leader.py::test_idle_nodes_do_not_depose_the_leader_of_a_long_request`.
