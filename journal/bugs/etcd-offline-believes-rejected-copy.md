# `--offline` counted a copy of a damaged database as a second vote

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After one flipped bit, and with a laggard that had been sent that database, `history --offline` gave 15 of
16 steps and exited 0.

**Cause.** Only the live readers knew which databases were unchecked copies.

**Fix.** Offline, such a copy counts only if all members agree. Otherwise the answer comes with a doubt, and exit code 1.

**Test.**
`tests/storage/etcd/test_damaged_members.py::test_a_copy_of_a_damaged_database_misleads_neither_offline_reading_nor_the_repair`.
