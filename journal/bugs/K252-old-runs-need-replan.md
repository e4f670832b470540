# A growing run of an earlier planner cannot go on with its bits (K252)

State: open

**Found by** independent testing of the known bugs, by a model.

**How it showed.** `resume` of an ADAPT-VQE run of 0.4.1 asks for `--replan`, which changes the last digits of later steps.

**Cause.** Each round is planned anew, and `require_planner` refuses to do so with another planner.

**Fix.** None was tried yet. It would take keeping every earlier planner.

**Test.** `tests/open/test_stays.py::test_a_growing_run_of_an_earlier_planner_goes_on_as_it_is` is expected to fail.
