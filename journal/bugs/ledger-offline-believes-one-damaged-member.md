# `--offline` believed one damaged member, and called it complete

State: fixed

**Found by** independent testing of the ledger's fixes, by a model.

**How it showed.** With all three members' folders there and one bit flipped in one database, `history --offline` gave 7
of 20 steps and exit code 0.

**Cause.** The first fix of [stale copies](operator-k4-offline-stale-in-silence.md) counted the folders, but read one.

**Fix.** Each member's copy is served, and an answer counts if a majority gives it, with a newest log among them.
Otherwise it is given with a doubt, and exit code 1. The cost: a copy and an etcd for each member.

**Test.** `tests/cluster/test_backups.py::test_offline_does_not_believe_one_damaged_member`
