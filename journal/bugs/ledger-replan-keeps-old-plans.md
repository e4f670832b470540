# `resume --replan` leaves the plan that it replaces in the ledger

State: no promise broken

**Found by** reading the code, by a model.

**How it showed.** `Run.replan` stores the new plan and removes none. A run keeps one for each set of options that it was planned with, until it is deleted.

**Cause.** Only ADAPT-VQE's rounds remove plans, and the manual's limit of two is about those.

**Fix.** None. A refused replan goes back to the plan before, and so does a run whose newest entry is lost. Plans are named by their content, so the late removal
of a replaced leader could also take one that has come back into use. A few files are not worth that.

**Test.** None.
