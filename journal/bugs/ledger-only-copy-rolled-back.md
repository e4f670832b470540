# A ledger whose only copy is rolled back serves old steps

State: cannot be fixed here

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** A lone member that returns from a snapshot serves until a node or client that knows better connects.

**Cause.** The only copy of the later steps is gone, and nothing on the disk shows that.

**Fix.** There is none for the steps. Not serving the old ones would take an operator at every start. Three members avoid both.

**Test.** `tests/storage/etcd/test_traceless_faults.py::test_a_lone_member_that_was_rolled_back_serves_no_old_step`, which is expected to fail.
