# `resume` wrote an old length back over another command's extension

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** Of two commands that changed different options of one run at once, one change was lost in 20 of 20
pairs. Both exited 0.

**Cause.** The client filled in what was not given from the entry that it had read, and the leader stored that whole
goal.

**Fix.** `Submit` carries only what was given, and the leader merges under the lock that orders all changes. A new plan
is refused if `--storage` or `--layout` changed while it was made. Stored goals are as before. The simulation now judges
every change of a goal.

**Test.** `tests/cluster/test_following.py::test_an_extension_outlasts_a_resume_that_was_planning`,
`tests/cluster/test_concurrent_requests.py::test_each_submission_changes_only_what_it_gives`
