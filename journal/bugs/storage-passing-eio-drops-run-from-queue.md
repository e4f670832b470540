# A brief I/O error while a leader started stopped a training for good

State: fixed

**Found by** independent testing of the fixes to storage and input files, by a model.

**How it showed.** After 8 s of EIO from the newest entry, the run was out of the queue, with no notice. No release had this.

**Cause.** Since [EIO counts as damage](ledger-eio-is-not-damage.md), a new leader dropped such a run like any damaged one.

**Fix.** It keeps its place in the queue, holds up no other, and is tried again.

**Test.** `tests/cluster/test_moved_runs.py::test_a_queued_run_goes_on_when_its_disk_can_be_read_again`
