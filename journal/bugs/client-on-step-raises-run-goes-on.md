# With a Connection, a local run went on after `on_step` raised, or after Ctrl-C

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** It trained unseen until the Connection closed, and `resume` was refused.

**Cause.** Only closing the private cluster stopped a run.

**Fix.** The call that submits a local run holds its claim, and ending the claim stops the job, however the call ends.
Runs on a standing cluster and `watch` are as before.

**Test.** `tests/cluster/test_following.py::test_a_local_run_stops_when_on_step_raises`
