# `cluster status` called the ledger healthy while a member held nothing

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A firewall closed a replacement host's peer port, so its member never received the ledger. The status said
"healthy, 3 of 3 members run", which is the manual's signal to replace the next host.

**Cause.** A member counted as running whenever its process existed.

**Fix.** It counts only if that process has answered a linearizable read in the last 10 s. Otherwise it is shown as
`not serving`. That also covers a member that hangs, or is cut off later.

**Test.** `tests/storage/etcd/test_member_status.py::test_a_member_that_its_peers_cannot_reach_is_not_serving` and
`test_a_member_that_hangs_is_not_serving`.
