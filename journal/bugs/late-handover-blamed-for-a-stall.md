# A handover was blamed for a stall that had begun before it

State: fixed

**Found by** the leader's simulation, in seed 412,698.

**How it showed.** A leaving machine was cut off for nearly `stall_s`. It came back, and its handover began. Half a second later the sound receiver was set aside for the whole stall. That cost only time.

**Cause.** The leader blamed the machines that the current stage waited for, however lately they had been asked.

**Fix.** A stage that has lasted under half of the stall blames nobody. The step still starts again. Counting each stage as progress was rejected on paper, since a spare that comes and goes could then hide ranks that hang.

**Test.** `tests/simulation/test_seeds.py::test_a_stall_is_not_blamed_on_a_handover_that_began_near_its_end`
