# A saved position of the last release was dropped without a notice

State: fixed

**Found by** a full test run, and traced by a model.

**How it showed.** A stored cluster of format 5 or 6 went on, but its history did not say what became of its position.

**Cause.** `OptimizerSettings` got three fields that are left out while unset. With more than 15 fields, msgspec writes a longer header for the map even so. The hash of a step's inputs changed, and the position passed for another step's. The identity of a run of format 1 or 2 changed too.

**Fix.** Both hashes are taken of the shortest encoding, which is what earlier releases wrote.

**Test.** `tests/compat/test_stored_clusters.py::test_a_stored_cluster_goes_on_by_itself` and `tests/compat/test_old_identities.py`
