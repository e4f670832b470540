# Coordinators on empty folders found an empty ledger

State: open

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** If no node or client remembers the real ledger, they serve an empty one. New coordinators likewise take a restored copy of a site's etcd if it alone answers. The real ledger is unharmed.

**Cause.** That looks just like a first start.

**Fix.** None was built. `cluster init` could leave a permit that the first start uses up, but only the cluster file reaches the other machines, and nodes do not write to it.

**Test.** `tests/storage/etcd/test_traceless_faults.py::test_a_start_on_the_wrong_empty_folder_founds_no_ledger`, which is expected to fail.
