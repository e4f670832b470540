# A deleted fork came back running

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** `a` and `a.fork1` were deleted, and a repeated import started the fork's run as `a`.

**Cause.** The forks' names were searched for a deletion only while the plain name was taken.

**Fix.** They are always searched.

**Test.** `tests/storage/test_run_import.py::test_a_deleted_fork_stays_deleted_once_its_own_name_is_free`.
