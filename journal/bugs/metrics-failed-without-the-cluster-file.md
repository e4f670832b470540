# `metrics --port` answered 500 while the cluster file was missing

State: fixed

**Found by** independent testing of the command line, by a model.

**How it showed.** With the cluster file removed, each request got status 500 instead of `qshard_run_up 0`.

**Cause.** Each request reads the cluster file again. Only errors in reading a run were caught.

**Fix.** A failure to connect marks every run as down, with a warning.

**Test.** The test of `metrics --port` in `tests/cluster/test_operating.py`.
