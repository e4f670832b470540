# `resume --replan` leaves the plan that it replaces in the ledger

State: open

**Found by** reading the code, and independent testing of `--replan`, by a model.

**How it showed.** `Run.replan` stores the new plan and removes none. A run keeps one for each set of options that it was planned with, until it is deleted.

**Cause.** Only ADAPT-VQE's rounds remove plans, though the manual says that a run keeps two.

**Fix.** None. A refused replan goes back to the plan before, and so does a run whose newest entry is lost. Plans are named by their content, so the late removal
of a replaced leader could also take one that has come back into use. A folder cannot make a removal depend on who leads, and a run without its plan cannot resume. A few files are not worth that.

The rest of K167 stays for like reasons. A deleted name's log shuts out a paused leader, and tells a node that was away to remove the run's shards. A `superseded` folder may be the only sound copy.
After a hard-linked backup, a move or a restore, the saved states may belong to another ledger, so `delete` names them instead.

**Test.** `tests/cluster/test_lost_files.py::test_a_run_keeps_two_plans_however_often_it_is_planned_anew`, which is expected to fail.
