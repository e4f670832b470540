# The manual's way out of a dispute failed beside a rejected copy

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** The operator moved the damaged member's files away. The laggard started again on its copy of them, and the
ledger stayed down.

**Cause.** A rejected copy counted as restored files, which may make a quorum. A copy was also compared only when all members
ran.

**Fix.** A label marks it, and it starts again only if `sole-survivor` is in its own folder. A copy is also rejected when it
differs from the only other member that runs.

**Test.**
`tests/storage/etcd/test_damaged_members.py::test_a_copy_of_a_damaged_database_misleads_neither_offline_reading_nor_the_repair`.
