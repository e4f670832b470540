# An import never won against a quick run

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** `cluster import` took 87 s, while the run computed 10,000 steps again.

**Cause.** Each try copied every page between reading the run and replacing it.

**Fix.** Pages are copied once, and each further try compares only what is new. After 20 lost races the import ends the leader's term, since a distant client could lose them all.

**Test.** `tests/storage/test_run_import.py::test_an_import_wins_against_a_run_that_commits_before_each_of_its_writes`.
