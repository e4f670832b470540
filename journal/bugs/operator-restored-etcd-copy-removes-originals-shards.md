# A restored copy of an etcd cluster removed its original's stored amplitudes

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Three members' folders were copied to another `data_folder`, and a run was resumed there. The original's shard files were removed from the shared folder. No step was lost.

**Cause.** [A cluster's mark](operator-restored-copy-removes-originals-shards.md) covered the coordinators and the ledger's path. The cluster's own etcd has no path, and a copy of several members must keep their addresses.

**Fix.** At first the cluster file's `data_folder` stood for that path. That missed a copy which ran with the original's very file and `--data-folder`, and [left files behind](ledger-data-folder-in-mark-keeps-shards.md). The mark is now [a token that is drawn anew for copied files](../shard-owner.md).

**Test.** `tests/cluster/test_shard_owner.py::test_a_restored_copy_spares_the_files_of_an_etcd_at_the_same_addresses`.
