# On a cluster, a damaged run could be neither deleted nor mended by its command

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With both copies of a problem damaged, the same `train`, `solve` or `exact` failed with the advice to run it. `delete` refused any run whose
log was damaged. For `train` and `delete` these were regressions.

**Cause.** A leader's error carried only its exit code, so a cluster's client never saw a `DamagedError`. The tests of those paths used run directories, which
the client reads itself.

**Fix.** The reply says whether it is damage, and one class turns an error into a reply and back. `delete` no longer reads the run first.

**Test.** `tests/cluster/test_damaged_runs.py`
