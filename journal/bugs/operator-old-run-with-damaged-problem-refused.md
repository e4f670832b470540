# An older run whose problem was damaged could no longer be resumed

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** `resume` marked it as failed, though its plan and steps were intact. 4f6ec22 resumed it.

**Cause.** Our check for a miscompiled constant term reads the problem of every older plan, and older runs have one copy of it.

**Fix.** The run goes on, with a notice that names the file and says that this check could not be made.

**Test.** `tests/compat/test_stored_runs.py::test_a_run_goes_on_though_its_only_copy_of_the_problem_is_lost`
