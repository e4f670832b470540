# A trial killed a rank that an audit had dismissed, and then missed the failure

State: fixed

**Found by** a full test run on a loaded machine: `script/ranks/etcd/tcp` reported that the history showed no failure for `kill-rank`.

**How it showed.** `status` listed the ranks at step 98. Its command ended 2.87 s into the fault, and the kill followed. The leader had ended those ranks for the audit of step 100 at 2.88 s. The run went on with new ranks, and no step was aborted.

**Cause.** Since machines change seats every hundredth step, a run no longer needs the same ranks and machines at every moment. Any fault that aims by `status` can meet that gap. The product was right.

**Fix.** If the run moved to other ranks during a fault, without a failure, and the history has none for that fault, it is injected again. The checker demands a failure for the fourth blow at the latest. A fault that meets no move is judged as before.

The first fix knew only audits, and one repetition. A later record had three moves within eight seconds, two of them to try a suspect machine, so the leader now marks every move. It does so once the new ranks are up: a mark at the dismissal could fall just before a fault's start, with the old ranks still there to be struck.

**Test.** `tests/faults/test_scene.py::test_a_fault_is_repeated_only_if_a_move_may_have_spoilt_its_aim`
