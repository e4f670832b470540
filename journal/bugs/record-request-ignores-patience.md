# `evaluate` gave a silent cluster 60 s instead of `patience_s`

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** A coordinator came back after 70 s, and the command had exited 1.

**Cause.** Only following a run passed `patience_s`.

**Fix.** Every call now waits `patience_s` for a silent cluster. A first fix left out `status`, `stop`, and the questions
that come before a submission. Coordinators that say why their ledger is out of use are not silent: submitted work waits
for them too, and any other command ends with their reason after twice `ledger_s`, as it always has.

**Test.** `tests/cluster/test_following.py::test_a_request_waits_patience_s_for_a_silent_cluster`,
`tests/cluster/test_following.py::test_every_command_waits_patience_s_for_a_silent_cluster`
