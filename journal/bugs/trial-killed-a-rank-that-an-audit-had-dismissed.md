# A trial killed a rank that an audit had dismissed, and then missed the failure

State: fixed

**Found by** a full test run on a loaded machine: `script/ranks/etcd/tcp` reported that the history showed no failure for `kill-rank`.

**How it showed.** `status` listed the ranks at step 98. Its command ended 2.87 s into the fault, and the kill followed. The leader had ended those ranks for the audit of step 100 at 2.88 s. The run went on with new ranks, and no step was aborted.

**Cause.** Since machines change seats every hundredth step, a run no longer needs the same ranks and machines at every moment. Any fault that aims by `status` can meet that gap. The product was right.

**Fix.** If an audit dismissed the ranks during a fault, and the history has no failure for it, the fault is injected once more. The checker demands a failure for that second blow, with no exception. A fault that meets no audit is judged as before.

**Test.** `tests/faults/test_scene.py::test_a_fault_is_repeated_only_if_an_audit_may_have_spoilt_its_aim`
