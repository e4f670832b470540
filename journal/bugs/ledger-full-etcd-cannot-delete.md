# A full etcd advised `qshard delete`, which a full etcd refuses

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** On a site's etcd at its quota, `delete` failed with the advice to use `delete`.

**Cause.** Under its alarm etcd refuses every put, and a leader's lease and a deletion are puts.

**Fix.** The cluster's own etcd refuses new runs above 75% of its quota, so that there is room to go on and to delete. It is defragmented whenever its alarm is up and that would make room. A site's quota is not qshard's to know or change, so the message now says what its administrator must do.

**Test.** `tests/storage/etcd/test_access.py::test_a_new_run_is_refused_while_there_is_room_to_delete_an_old_one`
