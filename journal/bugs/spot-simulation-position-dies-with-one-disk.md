# A simulation's position was lost with one disk

State: fixed

**Found by** independent testing of spot machines, by a model.

**How it showed.** With an intact position at 54% of the circuit, `simulate --run` began again at the first gate.

**Cause.** New ranks first repeated the stages between the last commit and the position, for which they needed the lost shard files.

**Fix.** A procedure lists all asks at whose position new ranks may begin. For a simulation those are all its remaining stages.

The case that first showed it later gave no verdict three times, at loads near 300. It allows 120 s until the ranks start, and planning its 20,000 gates takes 62 s of processor time, then as now. On quieter cores it passes.

**Test.** `tests/cluster/test_waiting_simulations.py::test_a_position_after_an_unsaved_stage_outlives_a_disk`
