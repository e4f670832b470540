# `evaluate` gave a silent cluster 60 s instead of `patience_s`

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** A coordinator came back after 70 s, and the command had exited 1.

**Cause.** Only following a run passed `patience_s`.

**Fix.** So do computing, simulating, submitting, and the reads that end `train` and `solve`. A command that only asks,
such as `status`, still gives up after twice `ledger_s`, and points to `--offline`.

**Test.** `tests/cluster/test_following.py::test_a_request_waits_patience_s_for_a_silent_cluster`
