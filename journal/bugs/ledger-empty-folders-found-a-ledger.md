# Coordinators on empty folders found an empty ledger

State: fixed

**Found by** a model that checked the manual's limits against its promises.

**How it showed.** If no node or client remembers the real ledger, they serve an empty one. New coordinators likewise take a restored copy of a site's etcd if it alone answers. The real ledger is unharmed.

**Cause.** That looks just like a first start.

**Fix.** Every start finds the cluster file, so each member notes beside it the folder and mount point on which it has served runs. If all members are empty and one's note names another place, they wait.
That covers a wrong `--name` or `--data-folder`, and a disk that is not mounted.
A later test made the same mistake twice, first before any run. The files of that first ledger hid the note, so such a folder is now marked `unused` and counts as empty.
Comparing the ledgers' identities would also have stopped two real ledgers that share a cluster file.

That left out emptied folders, new machines, and those whose cluster file's folder is read-only. So since 0.5.0 empty members also need [a permit](../founding-permit.md), if their cluster file asks for one, as those of `cluster init` do.
With such a file, removing every node's folder no longer starts afresh by itself. New coordinators that reach only a copy of a site's etcd still have nothing to compare it with.

An independent attempt, by a model, replaced three machines in network namespaces. They waited, and a client with the original file gave the first start its permit. It found two gaps.
`cluster import` goes to etcd past the coordinators, so it passed no permit on, and said only "Connection refused". It now does, and points to the cause.
And a lone coordinator on a new machine began an empty ledger folder where its mount was missing. `cluster init` now writes the mount point of `--ledger-folder` into the file, and no ledger is begun on a disk above that.
A permit for folders was weighed. It would also cover a file that was written without the mount, but would stop every first start from copies, and the documented way to start afresh.
A file without `needs_permit` or `mount` stayed as it was [until 0.5.1](known-K204-empty-disks-found-a-ledger.md): on emptied disks it gives the very bytes of a start afresh by the manual of 0.4.1.

**Test.** `tests/cluster/test_wrong_folders.py`, `tests/cluster/test_shared_ledger.py::test_a_new_machine_that_lacks_the_mount_begins_no_ledger`, and `tests/storage/etcd/test_traceless_faults.py::test_a_start_on_an_empty_folder_with_no_note_founds_no_ledger`.
