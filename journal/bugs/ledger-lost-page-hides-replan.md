# A lost page of notices hid a `--replan`, and the run then blamed a CPU

State: fixed

**Found by** reading the code, by a model, and shown on a private cluster.

**How it showed.** A run was planned again after its last step, and both copies of the page with that notice were damaged. `resume` failed three times with
"A CPU is faulty", until it was planned once more.

**Cause.** The notice was the only record that the digests up to that step came from another plan.

**Fix.** With a page lost, a new plan may have come at any step up to that of the first notice after it. The last step is still compared if its manifest names the present plan.

**Test.** `tests/cluster/test_lost_files.py::test_a_lost_page_of_notices_does_not_undo_a_new_plan`.
