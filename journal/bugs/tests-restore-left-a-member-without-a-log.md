# A test's restore left a running member without a log for a moment

State: fixed

**Found by** the project's CI, once.

**How it showed.** `test_a_killed_member_whose_files_go_back_meanwhile_waits` found its paused etcd gone before it could kill it.

**Cause.** The test removed the member's files, and then moved the backup in. Between the two the supervisor saw no log, and ended etcd as stuck. A first guess
was the audit; the member's news named the cause.

**Fix.** The test exchanges the two folders in one step. With a pause of 6 s in the restore, the old test fails as in CI, and the new one passes.

**Test.** That test, in `tests/storage/etcd/test_member.py`
