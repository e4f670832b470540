# A sound machine was set aside, and a finished run was started again

State: fixed

**Found by** the leader's simulation, in about 5,000 seeds above 16,000.

**How it showed.** In seed 18479 a machine was set aside after two faults of its own: a link that was reset when its peer's agent was killed counted against it too. In seed 19353 a new leader inherited a run that the last leader then finished, took its files for missing, and started ranks for it although nobody had asked. Neither lost a step or gave a wrong value.

**Cause.** The leader gave other machines 50 ms to report, and then blamed both ends of a broken link. If it heard of the peer's death later than that, here because it was cut off itself, the neighbour was in quarantine already. A machine that was given up for its silence at that point also lacked the excuse that it gets elsewhere when the leader may be the one that is cut off.

A job read its run again when it took it over, but heeded only the state `stopped`. It went on from `done` if the stored state was missing, and would have from `failed` in any case.

**Fix.** Before a link is blamed, the leader waits until each end has reported, been heard since, or is lost or overdue. That delays the retry by at most one heartbeat if the peer lives and does not report, and by half of `silence_s` if it is silent. No step's path changes. A job that finds its run `done` or `failed` ends in that state.

A first guess for seed 19353 was a `resume` that the last leader had accepted late. The run's receipts already fence that.

**Test.** `tests/cluster/test_broken_links.py`, `tests/cluster/test_concurrent_requests.py::test_a_run_that_its_last_leader_ended_meanwhile_gets_no_ranks`, and both seeds in `tests/simulation/test_seeds.py`.
