# A save to a bucket exceeds the memory that admitted a job

State: open

**Found by** independent testing of the limits, by a model.

**How it showed.** On a node with 32 slots and 1,280 MiB, the kernel killed ranks at each save until the run failed.

**Cause.** Each rank builds a client of its own, whatever its shard's size. `ForkServerMonitor._offered` keeps back at most a tenth of the memory for all of them.

**Fix.** None was tried yet. Count the client for each rank of a job, or send a machine's files through one process.

**Test.** `tests/open/test_limits.py::test_ranks_that_save_to_a_bucket_stay_within_what_is_kept_for_them` is expected to fail. Eight ranks take 319 MiB, where 96 are reserved and 60 kept back.
