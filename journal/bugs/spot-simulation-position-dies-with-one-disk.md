# A simulation's position was lost with one disk

State: fixed

**Found by** independent testing of spot machines, by a model.

**How it showed.** With an intact position at 54% of the circuit, `simulate --run` began again at the first gate.

**Cause.** New ranks first repeated the stages between the last commit and the position, for which they needed the lost shard files.

**Fix.** A procedure lists all asks at whose position new ranks may begin. For a simulation those are all its remaining stages.

The case that first showed it later gave no verdict three times, at loads near 300. It allows 120 s until the ranks start, and planning its 20,000 gates takes 62 s of processor time, then as now. On quieter cores it passes.
It also gives a notice of only 3 s, in which the ranks must reach a pause point and save. Those points are a forecast second of one core apart. We logged the leader with and without six busy loops on the two cores of the cluster:

| Code | Busy loops | Notice | Seconds until the ranks pause | Position |
| --- | --- | --- | --- | --- |
| As first fixed | No | 3 s | 0.9 | Used |
| As first fixed | Yes | 3 s | Over 2.3 | None saved |
| Later | Yes | 3 s | Over 2.3 | None saved |
| Later | Yes | 15 s | 7.3 | Used |

So it is no regression: on shared cores that notice is too short for a save, and the step begins again, as the manual says.

**Test.** `tests/cluster/test_waiting_simulations.py::test_a_checkpoint_after_an_unsaved_stage_outlives_a_disk`
