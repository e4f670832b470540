# `cluster clear` and `metrics` gave up at one run whose folder was out of use

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With the last run of the queue on a read-only disk, `cluster clear` exited 1 and left the sound runs training. `metrics --port` gave `qshard_run_up` 0 for every run after an unreadable one.

**Cause.** The leader reported one run's trouble as it reports the ledger's. The client took that for a dead cluster, at which `clear`, `metrics` and `sweep` ask no further.

**Fix.** The answer says whether the trouble is only that run's, and the client then raises an ordinary error. [What each such run costs](each-unusable-folder-cost-a-minute.md) was cut later.

**Test.** `clear_beside_a_run_on_a_read_only_disk` in `tests/cluster/test_moved_runs.py`. For `metrics` and `sweep`, `tests/cluster/test_unusable_folders.py`.
