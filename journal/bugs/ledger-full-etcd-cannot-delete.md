# `delete` fails on a site's etcd that is full

State: partly fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** On a site's etcd at its quota, `delete` failed with the advice to use `delete`.

**Cause.** Under its alarm etcd refuses every put, and a leader's lease and a deletion are puts.

**Fix.** The cluster's own etcd refuses new runs above 75% of its quota, so that there is room to go on and to delete. It is
defragmented whenever its alarm is up and that would make room. On a site's etcd the message says what its administrator must
do, and no more is possible. etcd would still remove keys, but a deletion must also leave a record: it fences a paused
leader, and tells a node that was down to remove the run's shards. Nor would removing keys end the alarm. That takes
compacting, defragmenting and disarming, which affect all of the site's users. We tried it: with nearly all data removed, not
even an empty lease can be written until all three are done, and then `delete` works.

**Test.** `tests/storage/etcd/test_access.py::test_a_new_run_is_refused_while_there_is_room_to_delete_an_old_one`, and
`test_a_run_is_deleted_from_a_sites_etcd_that_is_full`, which is expected to fail.
`test_only_its_administrator_can_make_a_full_etcd_take_a_deletion` shows why.
