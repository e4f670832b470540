# ADAPT-VQE never audited a machine that left in the first step of a round

State: fixed

**Found by** independent testing of jobs on a standing cluster, by a model.

**How it showed.** A faulty machine was replaced by a tested spare just as a round began, and the run ended `done`.

**Cause.** Only the last round's plan can repeat that machine's last step. The deferred snapshot had no proof under the present plan, and was cleared in silence. So was a damaged one.

**Fix.** A snapshot's manifest names its plan, and the ranks go back to that. A snapshot or plan that is lost gives an `unaudited` notice.

**Test.** `tests/simulation/test_audits.py`: `test_a_step_of_the_last_round_is_repeated_by_that_round_s_plan` and `test_a_damaged_snapshot_is_named_as_unaudited`
