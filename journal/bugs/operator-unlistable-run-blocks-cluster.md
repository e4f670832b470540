# An I/O error in one run's `log` folder blocked new runs, `delete` and `drain`

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** Listing the log of one finished run gave EIO. `cluster status` showed no runs, and the commands that ask for it first did not end.

**Cause.** A folder ledger listed all its runs with one `glob`, which failed as a whole.

**Fix.** Each run's folder is listed by itself. One that cannot be listed is still named, and `cluster status` shows it as failed.

**Test.** `tests/cluster/test_run_list.py::test_a_folder_that_cannot_be_listed_fails_only_its_own_run`.
