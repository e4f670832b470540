# Each interrupted cold start left one more copy of the ledger

State: fixed

**Found by** a model, which killed real nodes at each fault point of a founding in turn. No release had this bug.

**How it showed.** After six power cuts each coordinator had five sealed folders of 62 MB, for a ledger of one small run. An operator who restarted the nodes because a disk had filled during the import would have needed more room at each try.

**Cause.** The files of a generation that never served were sealed like any others, and went only once a later one served.

**Fix.** They are removed at the next founding if no node has seen that generation serve, and their own log and database are sound and lack its record. The label alone would not do, since it lags behind confirmed steps. A kill while a log was being applied left a copy in `TMPDIR` too. The next such copy now removes those that no process has locked.

**Test.** `tests/storage/etcd/test_unread_folders.py::test_interrupted_imports_do_not_pile_up`.
