# A hung shard mount on an idle worker slowed every run of an etcd cluster

State: fixed

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** After 32 runs, steps fell from 52 a second to one, and that worker recorded no position of the ledger.

**Cause.** Since every node tidies a shared folder, each run's name held one of the threads that the witness needs too.

**Fix.** Shard folders have threads of their own.

**Test.** `tests/cluster/test_lost_files.py::test_a_hung_shard_folder_takes_no_thread_of_the_ledger_s_witness`
