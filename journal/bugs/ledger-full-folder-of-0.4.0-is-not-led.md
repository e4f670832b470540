# A ledger folder that had filled under 0.4.0 got no leader

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After the upgrade `delete` could not make room, since no coordinator led.

**Cause.** The first entry of `cluster/position` had to be stored before the lease, and a new log has no spare copies to give up.

**Fix.** On a full disk the ledger is led without a position until that entry fits. Witnesses of a later ledger still raise the alarm.

An independent test showed that this serves only the first terms. The new tallies and positions take the blocks that the lease has given up, and then nobody can lead.
Holding back the tallies was tried, and did not help, since the positions take those blocks too.
Both now wait until 128 KiB are free, and so do the logs of terms and stamps. A step could then be reported without a position, so until the first is stored no run is set running. Queued ones wait.
A trial on a real cluster showed that `stop` needs room for the lease, so a ledger with only queued runs could free none. `delete` now takes such a waiting run without a `stop`.

An independent attempt, by a model, found that `stop` still hung there, and that a `delete` after it hung too, since the run no longer counted as waiting.
Both now write again in the room of the second copies of older entries, the lease's and the run's. A heartbeat does not, since another program could take each freed block, and the next leader needs one.
On a real cluster whose disk was wholly full, each command then took under a second. For a running run, 0.4.1 took 8 s and a new term.

**Test.** `tests/storage/test_counted_marks.py::test_a_full_ledger_of_0_4_0_can_be_led_and_hides_no_rollback`. `tests/storage/test_full_upgrade.py`.
