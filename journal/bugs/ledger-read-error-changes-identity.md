# One read error gave a ledger folder a new identity

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** For one start, the disk gave EIO for both copies of the newest entry in `cluster/position`. An upgraded ledger then raised a false alarm. A new one served on, and raised none when a backup from before the error was restored.

**Cause.** An unreadable log was taken for a lost one, and got a first record with a new identity.

**Fix.** The coordinator waits, and names the file and the remedy, as it does for a run. The cluster's other logs were read for the same mistake: an unreadable `cluster/owner` only leaves shard files behind, and an unreadable `cluster/alarm` silences nobody while it lasts.
A log that was really lost still gave a new identity, since it looked like a ledger of 0.4.0, and an earlier backup then raised no alarm. Independent testing of the ledger, by a model, showed that.
A folder now notes each position in `cluster/leader/position` too, and a lost log goes on from there with the same identity and the next term. That costs one more sync of 52 bytes for each position.
An independent test found that a hard-linked backup shared the note, so a write now leaves a linked one to the backup.
Keeping only the identity, in the lease, was rejected: without the last position the loss would raise a false alarm, or hide a rollback within the last generation.
A site's etcd had no such note, since one would add a request to every report. It now has one for each generation, in the log `cluster/generation`. After a loss all of that generation counts as held, which avoids a false alarm.
So a rollback goes unseen only if it stays within one leader's generation, and the keys are deleted from the restored copy too.

**Test.** `tests/storage/test_counted_marks.py::test_a_read_error_is_waited_for_and_the_ledger_keeps_its_identity`, and the tests of lost positions beside it.
