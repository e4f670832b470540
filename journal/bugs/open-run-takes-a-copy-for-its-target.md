# `open_run` took a copy of its target for the target

State: fixed

**Found by** independent testing of the states that runs read, by a model. No release had it.

**How it showed.** A program had a fidelity with the run `t`. That was copied to `t2`, the copy was trained further, and the program was changed to name `t2`. It went on with the state of `t`, and gave 6.6615 for a new point instead of 6.5199. Its warning named `t`. A mistyped folder above the target was accepted alike.

**Cause.** A named run was recognised by its origin, which copies and forks share, or by the last part of its path if it was missing.

**Fix.** The label has the target's path from the program's own run. Another path means that run only if it has left its place. Otherwise the states are compared. So a project can still be copied or moved whole, and a target renamed.

**Test.** `test_a_program_takes_no_copy_for_its_target_but_follows_a_move` in `tests/api/test_stored_questions.py`.

This fix at first failed a program whose target's old place held a damaged run, as the `recompute` rows of `tests/cluster/test_sources.py` showed. The state's content now decides there.
