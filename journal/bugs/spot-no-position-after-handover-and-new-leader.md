# No position was saved after a handover and a change of leader in one step

State: fixed

**Found by** a new test of the SLURM script, in which the node that got notice happened to lead.

**How it showed.** The time limit came in the same step. The ranks worked through their 85 s without saving, and the next allocation began the step again. No value was wrong.

**Cause.** A position must hold no work of an untested machine. Only the old leader knew that the spare had passed its test.

**Fix.** The leader tells the spare's agent, which then no longer reports its ranks as new. If the leader dies before the test has ended, the rest of that step still has no position.

**Test.** `tests/simulation/test_long_steps.py::test_a_tested_successor_saves_its_checkpoint_under_the_next_leader`
