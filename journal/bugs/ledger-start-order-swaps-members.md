# Nodes on one host that started in another order never formed a quorum

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Three coordinators on one host, with no `--coordinator`, were restarted as b, c, a. All ran, and
clients got no answer.

**Cause.** A node took the first free coordinator, and its folder did not say which member it held.

**Fix.** A member's files record its seat. A node takes that coordinator, refuses another, and leaves alone the seats of
the folders beside its own. Files of an earlier release get the record when they first serve, so that one start must be
in the old order.

**Test.** `tests/cluster/test_own_files.py::test_a_node_takes_the_seat_that_its_files_have`.
