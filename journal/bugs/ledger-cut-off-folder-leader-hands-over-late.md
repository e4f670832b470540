# A folder ledger's leader that lost only the network handed over late, and recorded a false loss

State: fixed

**Found by** the slow trial `long-steps/directory`, on all three storages, on a machine whose load was about 40.

**How it showed.** The leader was unplugged late in a step, and could still write to the ledger's folder. After 7, 12 and 21 s the history said that a machine
was lost and that the run was refused. A new leader then adopted the ranks, and no work was lost. The trial allows 10 s, and no failure.

**Cause.** The leader went on renewing its lease through the folder. A standby could only take over by reaching more nodes, and the lease counts
a node until the leader gives it up, which takes as long as the step had run.

**Fix.** An agent tells the standbys the term of a leader that it still follows and no longer hears. A standby takes over once most of that leader's nodes
say so at two heartbeats in a row. `misses_leader` would not do: agents also set it while a new leader reads its queue. Nor would the lease's present count:
once the leader has given up three of eight nodes, those three would be most of five.

**Test.** `tests/simulation/test_cut_off_leader.py`, `tests/cluster/test_election.py`, and the slow
`tests/faults/test_trials.py::test_a_cut_off_leader_of_a_folder_ledger_hands_over_in_time`.
