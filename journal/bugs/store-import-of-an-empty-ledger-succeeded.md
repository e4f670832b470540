# Importing an unmounted ledger succeeded

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one.

**How it showed.** `cluster import OLD.toml` exited with 0 when the old ledger was an empty mount point.

**Cause.** An empty folder is a valid ledger without runs.

**Fix.** An import that finds no run is refused, and names the likely cause.

**Test.** `tests/cluster/test_store.py::test_an_empty_ledger_is_not_imported`
