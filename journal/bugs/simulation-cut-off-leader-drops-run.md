# A leader that was cut off dropped a queued run, and recorded nothing

State: fixed

**Found by** the leader's simulation, in seed 17507.

**How it showed.** A confirmed run was in no queue, while its log still said that it was queued.

**Cause.** The leader reached neither the machines nor the ledger. It refused the run, which had not started yet, for
lack of slots, could not record that, and removed the job all the same.

**Fix.** A run is refused only by a leader that can write its lease. Until then it is sized again. An end that cannot
be recorded drops the run only if the lease can be written, as when the run's own folder is read-only.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_leader_that_is_cut_off_does_not_refuse_a_run_for_lack_of_machines`
