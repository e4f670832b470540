# Deleted runs returned when the right folders came back in turn

State: open

**Found by** independent testing of the ledger, by a model.

**How it showed.** Three coordinators were started on an old copy, the alarm stopped them, and they were restarted one by one on the right folders. A deleted run trained again, and another took the name of its successor.

**Cause.** The old copy had founded a generation, and a late import applied no deletions.

**Fix.** One was built, and undone. It repeated a deletion if the folder held all that the ledger had imported, and the run's keys were older than the generation's record.
An independent test then lost a live run: once an imported run's old identity was deleted, the mark of its origin barred its successor from the import. That is worse than a run too many.
It was not tried again, since any design that repeats a deletion can take a live run away. A deletion records a run's identity and not its extent, and holds for ever.
Folders arrive one by one, so a later one may hold a history in which that run was never deleted and has gone on. Today it advances the revived run. After a repeated deletion it would be left out,
as `test_later_steps_of_a_deleted_run_are_kept_and_return_only_on_command` shows for a user's deletion. [Mending the mark of origin](ledger-deleted-fork-bars-its-live-original.md) has not changed that.
Ending all coordinators before any gets its right folder avoids the bug.

**Test.** `tests/storage/etcd/test_late_deletions.py`, of which three cases are expected to fail. They may fail only by reviving, and never by a loss.
