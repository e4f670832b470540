# `--offline` could not read an intact database beside a damaged old log

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** One bit flipped in the oldest log segment of a single member that had run for 2,000 steps. The node
advised `--offline`, which failed with "wal: file not found".

**Cause.** The copy's log was cut at the bad record, and so lost the records of its snapshots. etcd then wanted the log from
its start, which it had long dropped.

**Fix.** If a copy cannot be made or started, etcd is started on the database alone, and the answer comes with a doubt. That
also covers a read error, a missing log and damaged snapshots. A missing database is still an error. Damage to most members'
logs is a doubt too, and the database that has applied most is then read.

**Test.** `tests/storage/etcd/test_offline_copy.py`.
