# A restored copy of an etcd cluster removed its original's stored amplitudes

State: partly fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Three members' folders were copied to another `data_folder`, and a run was resumed there. The original's shard files were removed from the shared folder. No step was lost.

**Cause.** [A cluster's mark](operator-restored-copy-removes-originals-shards.md) covered the coordinators and the ledger's path. The cluster's own etcd has no path, and a copy of several members must keep their addresses.

**Fix.** The cluster file's `data_folder` stands for that path, in the mark and in the places that its file lists. A copy that runs with the original's very cluster file is
still taken for the original, like a clone of a disk. A node's own `--data-folder` cannot enter the mark, since all nodes must agree on it.

**Cost.** Cluster files that spell `data_folder` differently count as other clusters. A run's files then stay after `delete` while no node has the spelling under which they were saved.

**Test.** `tests/cluster/test_lost_files.py::test_a_restored_copy_spares_the_files_of_an_etcd_at_the_same_addresses`. With the same cluster file it is an expected failure.
