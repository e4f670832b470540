# After a new plan and a repair, `status` named files that had been removed

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The manifest in `status --json` had the old attempt's files, while `verify` checked the new ones.

**Cause.** The repaired files were shown only if their digest was the step's, and another plan gives another.

**Fix.** The saved state of that step is always the one shown. If another step's is saved, no files are named.

**Test.** `tests/cluster/test_lost_files.py::test_the_manifest_names_the_files_of_a_repair_after_a_new_plan`
