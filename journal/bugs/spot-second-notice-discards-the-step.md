# A step is thrown away after two handovers of the same ranks

State: open

**Found by** independent testing of spot machines, by a model.

**How it showed.** Both handovers said "No work is lost". The finished step was then computed again, without a notice.

**Cause.** `DurableJob._prove_newcomers` cannot test a successor that has left again, so it starts new ranks. It finds that out only after a needless proof.

**Fix.** None was tried yet. Test the first successor before it leaves, or say at once that the step is lost.

**Test.** `tests/open/test_spot.py::test_a_step_outlasts_two_handovers_of_the_same_ranks` is expected to fail. It runs on the virtual clock.
