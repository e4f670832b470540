# One zeroed block in a member's log lost confirmed steps

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** While one member lagged, another came back from a power cut with a zeroed block. 27 of 40 steps and a
whole run were gone, though the third was intact.

**Cause.** The supervisor followed only the records' lengths, and chose that log as the newest. etcd then cut it at the
block.

**Fix.** A log counts as far as its chained CRC-32C holds, through all segments, and a snapshot only once it is recorded
as committed. Records beyond a break make the disk count as restored, and it is copied before etcd may cut it. A torn
last record does not. The checksum is compiled, so the node process of an etcd coordinator now loads Numba.

That takes its memory from 54 to 153 MiB.

In 312 seeded trials, half with three members and half with five, each member in turn came back from a power cut with a
flipped bit or a zeroed block in its log or database, an old disk or an empty one, while others lagged. No confirmed step
was lost or hidden, all members ended alike, and none needed an operator. A first run of these trials was ended after two
failures of the test itself, which had asked a member just as it was stopped for being outvoted.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_log_counts_only_as_far_as_its_checksums_hold`,
`tests/storage/etcd/test_damaged_members.py::test_no_confirmed_step_is_lost_or_hidden`.
