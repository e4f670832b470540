# `resume` of a run that was just being created was refused

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** It said that the run "never got as far as storing its length", in 12 of 12 tries.

**Cause.** A run's first entry has no goal, and the client judged by that entry.

**Fix.** The leader now works out the goal, after the submission that creates the run. This came with the fix of
`record-resume-undoes-new-length`.

**Test.** `tests/cluster/test_following.py::test_a_resume_that_read_the_run_before_its_first_goal_follows_it`
