# `exact` did not test new machines, and unseen damage stopped it

State: fixed

**Found by** a model, by reading. No release had it.

**How it showed.** A machine that computes wrongly could take over from a fresh save, or in a handover, and commit steps. Damage too small for the checks made every later repetition of its step fail, until `resume --replan`.

**Cause.** A search had no proof and no rehearsal, and its committed digests were taken as the truth.

**Fix.** New machines reproduce H times a fixed vector, or rehearse H. A repetition that comes out twice alike on tested machines replaces the committed steps' vectors. [The options](../exact-methods.md#machines-that-compute-wrongly).

**Test.** `test_a_machine_that_computes_wrongly_commits_no_step` and `test_damage_that_no_check_sees_does_not_stop_a_search` in `tests/cluster/test_exact_runs.py`, and the trial `exact/wrong-arithmetic`.
