# `cluster import` omitted a run whose folder was missing

State: fixed

**Found by** independent testing of the operator's tools after 0.5.0, by a model.

**How it showed.** One run's folder was missing from a stopped cluster's ledger folder. `status --offline` refused that run, but the import succeeded and never named it.

**Cause.** The import listed only the runs' folders, and not the ledger's tallies.

**Fix.** It reads every name that has either, so the ledger's own refusal reaches the report. A store keeps no tallies, so there a missing folder leaves no trace.

**Test.** `test_a_run_whose_folder_is_missing_is_named` in `tests/cluster/test_moving.py`.
