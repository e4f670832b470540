# Releases of etcd that do not work were accepted

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** With 3.4.16 no member could join a ledger of 6.5 MiB, and a kill left a log that was called damaged.

**Cause.** Its gateway passes no answer over 4 MiB, and it may apply an entry before logging it.

**Fix.** A member needs 3.4.22, 3.5.6 or later, up to 3.7. Folders are still read with any release from 3.4.

**Test.** `tests/storage/etcd/test_program.py::test_a_release_that_is_not_known_to_work_reads_folders_but_is_no_member`.
