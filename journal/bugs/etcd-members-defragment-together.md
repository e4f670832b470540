# All etcd members defragmented at once, and the ledger stood still

State: fixed

**Found by** reading the code, by a model, and shown with three real members.

**How it showed.** After 600 of 1,100 MiB had been deleted, all three began within a second, and a commit took 4.9 s. The time grows with what is left in the database.

**Cause.** Each member looked only at its own database, and all databases are alike.

**Fix.** Member i waits i minutes, unless the ledger is full and takes no write anyway. In the same trial the slowest commit took 1.6 s, which is mostly the client's wait for one member.

**Test.** `tests/storage/etcd/test_access.py::test_members_defragment_in_turn_unless_the_ledger_is_full`.
