# A deleted run came back, and went on

State: fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** A folder that had gone on by itself, or `cluster import`, brought it back and queued it.

**Cause.** Only imports of the ledger's own past heeded its deletions.

**Fix.** Every import heeds them, by the run's identity, and keeps the folder as `superseded`. A fork's identity begins with a hash of its origin, so a deleted fork is known too. `cluster import` brings the run back stopped.

**Test.** `tests/storage/test_run_import.py::test_a_deleted_run_returns_only_on_command_and_stays_stopped`, `test_a_deleted_fork_returns_only_on_command`.
