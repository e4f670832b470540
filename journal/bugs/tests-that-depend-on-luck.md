# Tests that passed or failed by luck

State: partly fixed

**Found by** a review of release 0.5.0, by a model, after CI had twice refused a sound product.

| Test | Its luck | Now |
| --- | --- | --- |
| `damage-dropped-*` | Ended at any line that a client printed | Waits for a failed attempt of its run |
| The checker's rule for promise 10 | Took any failure within the fault's time, so a chance timeout stood for a blow | If a fault only kills or damages at ranks' points, or fails writes, the failure must follow the firing and be no timeout. Stored notices have no epoch, so the time of the firing stands for it. Faults by signals and cuts keep the old rule, since a timeout is what they cause |
| `no-room-for-commit`, `commit-outcome-unknown` | Paused the leader to arm a point, against a lease of 3 s | The point is armed beforehand, and waits for the mark of `commit.before`. Nothing is paused |
| `packet-loss` | Dropped packets by the kernel's random numbers | Drops 100 of every 1,000, at places that the trial's seed decides. It takes nothing from the seed's other draws |
| `test_seeds` | Drew up to 175 more seeds until one met a rare event, and needed one of 200 to set a machine aside | The same seeds, and 25 more for each of five events in which every chance for it is taken. Each must occur twice |
| `test_a_late_report_is_the_cause...` | Slept 12 s, for a grace that the leader no longer scales with work, and 0.5 s in which a starved leader might do nothing | No first sleep. After the second, a round trip shows that the leader's timers have run |
| `test_a_checkpoint_after_an_unsaved_stage...` | Needed two stages to end within twice a sleep of 3 s | No save can be afforded after the first |
| The slow tests that CI draws | Changed with any change of the source | Change with the version |

**Left.** `ranks.targeted` is a test's switch inside the product. It keeps scripted blows away from audits and moves, and a new leader forgets it.

**Test.** `tests/faults/test_scene.py`, `tests/simulation/test_seeds.py::test_rare_events_break_no_promise`, `tests/test_rotation.py`

A new test of a replaced plan's audit failed once, since two ranks on three machines had passed over the faulty one. It now starts the third later, and asserts that the defect fired.
