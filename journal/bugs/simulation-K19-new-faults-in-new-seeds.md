# Each new range of seeds finds new faults in the leader (K19)

State: fixed

**Found by** the leader's simulation, in seeds 16,001 to 26,000.

**How it showed.** Eight of the 10,000 failed, from three causes: [a recorded stop undone](simulation-recorded-stop-undone.md),
[a queued run dropped](simulation-cut-off-leader-drops-run.md), and [`clear`](simulation-clear-reads-the-queue-in-parts.md).
The fixes changed what each seed does, and the next sweep had a fourth: in seed 19508 a machine was quarantined after one fault.

**Cause.** For the fourth: a leader that had been paused read, on waking, of a link that broke when the agents ended their
ranks, and counted that against both ends.

That sweep had two more. In seed 23022 a watcher was told that its run was interrupted, since another client's `resume` had
been written to the run but not yet to the queue. It is now told that the run is stopped. In seed 25205 the judge did not
know that a refused change brings back the goal before it. It now allows that, if no step lies between.

**Fix.** A leader whose lease is overdue counts no broken link. Faults this rare will remain to be found, since any change
to the leader reshuffles the seeds.

**Test.** `tests/cluster/test_concurrent_requests.py::test_a_leader_that_was_away_blames_no_machine_for_a_broken_link`
