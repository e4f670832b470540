# A job that crashes everywhere keeps machines in quarantine, and a low priority starves (K21)

State: no promise broken

**Found by** a model, which tried a known limit on the real system.

**How it showed.** Beside a run whose ranks were killed again and again, all three nodes were quarantined. Another run
still finished in 3 s.

**Cause.** The leader cannot tell a crashing job from crashing machines until the job has failed for good. Priorities are
strict.

**Fix.** None. A job uses quarantined machines if it needs them, they are freed when the crashing job ends, and the manual
says that a low priority waits. A related hold-up was a bug, and is [fixed](record-failing-run-holds-idle-cluster.md).

**Test.** `tests/cluster/test_sharing.py::test_a_job_that_crashes_everywhere_leaves_no_machine_in_quarantine`

The quarantine (K169) has an expected failure in `tests/cluster/test_stated_limits.py`. Letting a low priority pass would break the order that users gave.
