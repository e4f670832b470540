# A user's runs `run-1` and `run-2` made their parent folder look like a damaged run

State: fixed

**Found by** independent testing of the fixes to storage and input files, by a model.

**How it showed.** `status results` said that it had lost which of them was the run. No release had this.

**Cause.** The fix of [a lost name's log](operator-lost-name-log-restarts-run.md) took any folder `run-*` for a nested run.

**Fix.** Only the name of an identity counts.

**Test.** `tests/storage/test_damage.py::test_a_user_s_runs_inside_a_folder_are_not_its_lost_run`
