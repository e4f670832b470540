# Many Qiskit jobs at once ran out of open files

State: fixed

**Found by** independent testing of the fixes after release 0.5.0, by a model.

**How it showed.** Under a limit of 64 files, 6 of 80 jobs were refused. Without it, 100 jobs took 71 s, and 27 s with release 0.5.0 beside them on a crowded machine. No release had this bug.

**Cause.** Since [the lock went](adapters-waiting-job-blocks-all-others.md), nothing bounded the requests, and each took a connection of its own.

**Fix.** Four requests with one cluster and equal options go at once. Those for another cluster, or with another priority, do not wait for them.

**Test.** `test_few_of_many_jobs_ask_at_once_and_another_priority_passes_them` in `tests/adapters/test_direct_calls.py`.
