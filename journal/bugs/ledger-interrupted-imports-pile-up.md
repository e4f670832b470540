# Each interrupted cold start left one more copy of the ledger

State: fixed

**Found by** a model, which killed real nodes at each fault point of a founding in turn. No release had this bug.

**How it showed.** After six power cuts each coordinator had five sealed folders of 62 MB, for a ledger of one small run. An operator who restarted the nodes because a disk had filled during the import would have needed more room at each try.

**Cause.** The files of a generation that never served were sealed like any others, and went only once a later one served.

**Fix.** They are removed at the next founding if no node has seen that generation serve, and their own log and database are sound and lack its record. The label alone would not do, since it lags behind confirmed steps. A kill while a log was being applied left a copy in `TMPDIR` too. The next such copy now removes those that no process has locked.

A later test of 0.4.1 found five folders where the manual asks for room for three. A generation that served, and ended before its audit let it give up the old folder, still left one more. All of them then stayed as `imported.*`.
A sealed folder is now removed once the files in use and a later sealed folder both hold it whole. That is the margin which an imported folder has: it has been read back in two generations. Damaged folders, and those that may mend damage, stay.

**Test.** `tests/storage/etcd/test_unread_folders.py::test_interrupted_imports_do_not_pile_up`, and `test_disk_use.py::test_starts_that_end_before_they_give_up_a_folder_need_no_more_room`.
