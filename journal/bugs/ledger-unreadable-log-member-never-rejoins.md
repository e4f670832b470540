# A member whose log gave a read error never joined anew

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** With EIO on its log, a member was shown as unreachable though its node ran. After the next restart of all,
the cluster waited for it.

**Cause.** Reading the log raised, both before any decision and in each answer to the other supervisors.

**Fix.** Such a log counts as damaged, and the error is shown. A running member abstains from reads, since a copy could go
unseen, and joins anew if a majority runs without it. `--offline` passes over a member that it cannot copy.
Any other error, such as a denied permission, says nothing about what the files hold. The member then counts as missing, and
clients are told the error.

**Test.** `tests/storage/etcd/test_voting.py::test_a_member_whose_log_gives_eio_joins_anew`,
`test_a_member_that_is_needed_outlasts_a_passing_eio` and `test_offline_reading_passes_over_a_log_that_gives_eio`.
`tests/storage/etcd/test_member_status.py::test_files_that_may_not_be_read_are_named_and_not_taken_for_empty`.
