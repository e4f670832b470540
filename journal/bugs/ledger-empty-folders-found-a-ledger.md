# Coordinators on empty folders found an empty ledger

State: partly fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** If no node or client remembers the real ledger, they serve an empty one. New coordinators likewise take a restored copy of a site's etcd if it alone answers. The real ledger is unharmed.

**Cause.** That looks just like a first start.

**Fix.** Every start finds the cluster file, so each member notes beside it the folder and mount point on which it has served runs. If all members are empty and one's note names another place, they wait.
That covers a wrong `--name` or `--data-folder`, and a disk that is not mounted.
A later test made the same mistake twice, first before any run. The files of that first ledger hid the note, so such a folder is now marked `unused` and counts as empty.
Comparing the ledgers' identities would also have stopped two real ledgers that share a cluster file.

Empty folders at the noted place still found a ledger, since 0.4.0's manual says to start afresh by removing them. A permit that the first start uses up would break that, and would not reach the other machines.
There is no note on a new machine, or where the cluster file's folder is read-only. New coordinators that reach only a copy of a site's etcd likewise have nothing to compare it with.

**Test.** `tests/cluster/test_wrong_folders.py`. `tests/storage/etcd/test_traceless_faults.py::test_a_start_on_an_empty_folder_with_no_note_founds_no_ledger` is expected to fail.
