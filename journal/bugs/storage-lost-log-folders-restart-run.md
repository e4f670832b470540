# A run that had lost both folders called `log` started again at step 1

State: fixed

**Found by** independent testing of the fixes to storage and input files, by a model.

**How it showed.** `train` said nothing and exited 0, beside the run's problem, plan and history.

**Cause.** On a cluster an interrupted creation also left objects with no entry in either log.

**Fix.** A creation now gives the name an entry first. Objects beside two empty logs are refused as damage.

**Test.** `tests/storage/test_damage.py::test_a_run_that_has_lost_both_of_its_logs_does_not_start_again`
