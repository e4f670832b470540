# No position is saved in a step that an untested machine has taken over

State: open

**Found by** independent testing of spot machines, by a model.

**How it showed.** After one handover, another machine got notice with no spare left. Nothing was saved, and the step began again.

**Cause.** A short notice leaves no time for the successor's rehearsal. The group is then not trusted until the step ends, and `coordinator/checkpoints.py` counts none of its work.

**Fix.** None was tried yet. Save the position with the names of its untested machines, and test them before the step is committed.

**Test.** `tests/open/test_spot.py::test_a_notice_after_a_handover_saves_a_position` is expected to fail. It runs on the virtual clock.
