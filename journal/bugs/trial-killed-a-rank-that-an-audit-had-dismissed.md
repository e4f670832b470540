# A trial killed a rank that an audit had dismissed, and then missed the failure

State: fixed

**Found by** a full test run on a loaded machine: `script/ranks/etcd/tcp` reported that the history showed no failure for `kill-rank`.

**How it showed.** `status` listed the ranks at step 98. Its command ended 2.87 s into the fault, and the kill followed. The leader had ended those ranks for the audit of step 100 at 2.88 s. The run went on with new ranks, and no step was aborted.

**Cause.** Since machines change seats every hundredth step, a run no longer needs the same ranks and machines at every moment. Any fault that aims by `status` can meet that gap. The product was right.

**Fix.** The order is forced. Before a blow that must abort a step, the trial waits until the leader has passed `ranks.targeted`. It does so only after a step, with no move decided or under way, and then keeps those ranks until they fail. The blow comes once, and the checker demands its failure.

Two earlier fixes repeated a blow that had met a move: once, and then up to four times, after a record had three moves within eight seconds. That was [weaker](../record-0.5.0-tests.md#the-repeated-blow), and could still fail by luck.

**Test.** `tests/faults/test_scene.py::test_a_blow_that_must_abort_a_step_comes_once_after_the_leader_keeps_its_ranks`, and `tests/cluster/test_audits.py::test_ranks_that_a_fault_trial_aims_at_stay_past_an_audit_until_they_fail`
