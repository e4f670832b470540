# `cluster clear` called a new run unreadable, and could miss runs

State: fixed

**Found by** the leader's simulation, in seeds 16873, 17055, 19770 and 20195. The missed runs were found by reading.

**How it showed.** `clear` ended with "a cannot be read" when another user deleted `a` and trained it anew meanwhile.

**Cause.** It asked for the names, then for each one's run, and then for the names again. The first answer could also
come from a leader that had been replaced, and it lacked the queued runs whose disk reports errors.

**Fix.** One call gives all runs with their identities, after a write has shown that the leader still leads.

**Test.** `tests/cluster/test_concurrent_requests.py::test_the_runs_to_clear_include_unreadable_ones_and_come_from_the_leader`
