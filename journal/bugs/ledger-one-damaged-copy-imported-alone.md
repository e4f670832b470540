# One damaged copy was imported alone, in place of two sound ones

State: fixed

**Found by** a model, which read the code and then reproduced it on real etcd. No release had this bug.

**How it showed.** At a cold start two folders could not be opened, as when `TMPDIR` is full, and the third had a flipped bit in a plan. The new generation served from that copy. It covered the two sound folders, so their nodes were free to remove them.

**Cause.** The majority was counted from the folders' logs and labels, and not from the copies that had been opened. Also, an etcd that ran out of room in `TMPDIR` passed for one that had refused a damaged log, so the message gave no cause and offered `sole-survivor`.

**Fix.** Only opened copies count. If an operator overrides that, all folders are kept. A full `TMPDIR` is named.

That was not enough: a lagging copy made a majority with the damaged one, and the only sound folder was removed unread. An unopened folder is now kept unless two opened copies go as far, and the start waits if a value is known to be damaged.

**Test.** `tests/storage/etcd/test_unread_folders.py::test_a_lagging_copy_does_not_stand_in_for_the_one_that_could_mend_a_value`, `tests/storage/etcd/test_unread_folders.py::test_a_damaged_copy_is_not_imported_alone_while_the_others_cannot_be_opened` and `tests/storage/etcd/test_unread_folders.py::test_a_full_tmpdir_does_not_pass_for_a_damaged_log`.
