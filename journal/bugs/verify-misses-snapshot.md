# `verify` called a run intact whose audit snapshot was damaged

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A flipped bit in a snapshot, or in the last round's plan, was neither named nor repaired.

**Cause.** `verify` had a shorter list of a run's objects than imports have.

**Fix.** Both use `RunView.blob_names`.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_verify_names_and_repairs_a_damaged_snapshot`
