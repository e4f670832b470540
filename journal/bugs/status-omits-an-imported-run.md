# `cluster status --all` omitted an imported run

State: fixed

**Found by** an independent check of clients' records, by a model.

**How it showed.** On busy cores, a run that could be read was not listed.

**Cause.** A listing that took over 50 ms was not waited for, and an import does not tell the leader.

**Fix.** `--all` and `--json` wait up to 5 s for a fresh listing. They must still answer while the ledger hangs.

**Test.** `tests/cluster/test_run_list.py::test_an_imported_run_is_found_though_the_last_listing_was_slow`.
