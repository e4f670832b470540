# A position's missing ranks are awaited only for as long as its last stage took

State: fixed

**Found by** independent testing of our fixes, by a model. We confirmed it with mocks only.

**How it showed.** A position that is saved 10 s into a stage, after an unsaved stage of 600 s, records 10 s of work. So the run waits about that long for a missing machine, and then goes on with fewer ranks and repeats both stages. No value is wrong.

**Cause.** `work_seconds` counted the present request alone.

**Fix.** The same figure gives the rate of losses and the notice's "into it", so the earlier work has a field of its own, `earlier_seconds`.
The same count had three more faults. A position that was saved after a restore left out the restored work. New ranks inherited the count of the last ones, and added what they repeated. And a commit that dropped a position forgot the earlier work which that had held.

**Test.** `tests/cluster/test_checkpoint_saver.py::test_the_work_for_which_a_checkpoint_is_awaited_includes_earlier_stages`
