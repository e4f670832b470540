# A full shard folder failed a run

State: fixed

**Found by** filling the shared shard folder of a cluster with etcd during a run with `--save-state 10`.

**How it showed.** Nothing was committed while the folder was full. After 726 s the run ended as `failed`, and stayed so once there was room.

**Cause.** A step with a save could not be committed without it, and each attempt used up one of 20 retries.

**Fix.** Every standing cluster now does as one in a store: it commits steps without amplitudes, and saves again later. A store does so at once. A shared folder first gets three attempts, since it may only be busy. The nodes' own disks get ten, in which copies make way and a full machine is set aside.

**Test.** `tests/cluster/test_lost_files.py::test_a_shard_folder_that_takes_no_file_fails_no_run`
