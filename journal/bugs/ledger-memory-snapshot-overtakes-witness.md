# A member that is restored with its memory can overtake its witnesses

State: fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** By reading. If no witness connects before its log is as long as it was, the rollback is never noticed.

**Cause.** It stays in its generation and term, so positions from before and after the rollback look alike.

**Fix.** 0.4.1 had each leader remember its stamps, and raise the alarm for one of its own that it did not know. That knowledge ended with the process.
Each stamp is now stored in the log `cluster/stamps` before it is given, so it is lost exactly when its position is. Any later leader can look it up. A hash of all earlier positions could not check an old one.
Storing them in batches was considered. It saves a write for each report, but a later leader cannot tell the last, unstored stamps of one that crashed from lost ones.

A false alarm stops the cluster, so every doubt passes. A stamp counts as missing only between the first and last positions that the log has for its generation, since a folder that is imported late brings its runs but not its stamps.
Damage makes the log begin anew. A stamp that could not be stored, as on a full disk, shows that by its remainder, and so do those of 0.4.1.

An independent attempt, by a model, killed or paused six leaders in a row beside clients with old stamps, and saw no false alarm. The write delays only the report, and not the next step.
In one pair of runs on a busy machine, a step of 12 qubits took 8.0 ms for 0.4.1's 7.8 on a folder, and 6.2 for 6.0 on etcd. The stamps did make etcd compact sooner, so its interval was doubled.

**Test.** `tests/cluster/test_alarm.py::test_a_restore_with_memory_is_noticed_by_the_next_leader`, and the tests of false alarms beside it. The restore is played on the leader's objects and the log's files, and not on a virtual machine.
