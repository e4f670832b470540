# An import replaced a finished search by one without its states

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** Both copies were done at step 90. After the import, `verify` found the state missing.

**Cause.** One more receipt made the other copy the longer, and its whole entry was taken. Imports copy no files.

**Fix.** A run that has computed as much gains only the orders, and keeps its files and history.

**Test.** `tests/storage/test_run_import.py::test_a_copy_that_has_only_more_orders_leaves_the_run_its_files_and_history`.
