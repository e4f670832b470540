# A rank's death was missing from the history if the leader died with it

State: partly fixed

**Found by** independent testing of the core, by a model.

**How it showed.** A rank and the leader were killed together, or within milliseconds. The history had only the change of leader. No step was lost.

**Cause.** A notice waits for the run's next write, and a node reports a failure once. Writing before announcing would not help if the leader never hears the report.

**Fix.** An agent keeps each job's last failure with its epoch, and tells the next leader. If the ledger is still in that epoch, the cause is added to the notice of the change of leader.
The two count as one failed attempt. A whole machine that is lost with the leader is still not named, unless a neighbour has reported the broken link by then (K162).
The ledger does not hold an epoch's machines, so the next leader cannot tell which are gone. That would take a new stored field, and was not tried.

**Cost.** One new field in a message. Nothing stored has changed.

**Test.** `tests/cluster/test_unrecorded_failures.py`. Its case of a lost machine is expected to fail.
