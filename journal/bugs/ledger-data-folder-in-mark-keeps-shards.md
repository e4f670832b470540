# `delete` leaves amplitudes if the cluster files differ in `data_folder`

State: fixed

**Found by** an independent attempt to break our fixes, by a model.

**How it showed.** Hosts with their disks at different paths took each other for other clusters, and spared their files.

**Cause.** [The fix for restored copies](operator-restored-etcd-copy-removes-originals-shards.md) put that path into a cluster's mark.

**Fix.** The mark is now [a token that etcd keeps](../shard-owner.md), and no path enters it.

**Test.** `tests/cluster/test_shard_owner.py::test_delete_removes_files_that_were_saved_under_another_data_folder`.
