# A rank's death was missing from the history if the leader died with it

State: fixed

**Found by** independent testing of the core, by a model.

**How it showed.** A rank and the leader were killed together, or within milliseconds. The history had only the change of leader. No step was lost.

**Cause.** A notice waits for the run's next write, and a node reports a failure once. Writing before announcing would not help if the leader never hears the report.

**Fix.** An agent keeps each job's last failure with its epoch, and tells the next leader. If the ledger is still in that epoch, the cause is added to the notice of the change of leader.
The two count as one failed attempt. That first fix missed a whole machine that was lost with the leader, since nobody was left to report it (K162).
So the writes that begin an epoch or record a handover now store the machines of the ranks, and the next leader names those that have not joined it.
Independent testing of that, by a model, found that a neighbour's report of the broken link hid the dead machine, and that one which joined late was named. Both causes are now given, and a machine that the coordinator hears is left out.
A coordinator that had only just started still named sound machines that had not called it yet. It now listens for `settle_s` from its start before it names any.
No wait tells a dead machine from one that is later still, so the notice says only that it did not join.
The tester's script still rejects a notice that names the dead machine as absent, and then quotes a neighbour's report of the broken link. Both are true, and the report could be of a second fault, so it stays.

**Cost.** One new field in a message, and the stored field `activity.machines`. Each entry of a running run grows by its machines' names. A run that has lost a machine restarts up to `settle_s` later under a coordinator that has just started.

**Test.** `tests/cluster/test_unrecorded_failures.py`, and `test_the_history_names_the_machines_that_fall_silent_with_the_leader` in `tests/simulation/test_long_steps.py`.
