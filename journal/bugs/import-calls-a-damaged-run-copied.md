# `cluster import` called a damaged run copied

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** It left out the problem and 64 steps, and exited with 0. Once the run had gone on, a sound copy became a fork and mended nothing.

**Cause.** Damaged objects were passed over, and a longer run with a gap neither contains a sound copy nor is contained in it.

**Fix.** What the run still lacks afterwards is reported as unread. A shorter copy of the same history fills the gaps in its steps.

**Test.** `tests/storage/etcd/test_importing.py::test_a_run_that_is_copied_without_its_problem_and_a_page_is_reported`, `tests/storage/test_run_import.py::test_a_shorter_copy_fills_the_gap_of_a_run_that_has_gone_on`.
