# A program of `open_run` could skip its last audit, or not hear that it failed

State: fixed

**Found by** [the independent record](../record-0.5.0.md), on a store in a folder. The second half came from reading the code for that.

**How it showed.** A program was stopped after its last answer. Each repetition got all answers from the ledger and ended normally, but the run stayed stopped, and its last audit was never made.
And where that audit did run and found a faulty machine, the run failed, but the program left its `with` block with no error and kept its numbers.

**Cause.** Closing was the same call as opening. It let a live job end, started none, and passed no error on.

**Fix.** The last call says so. It queues a run that is not done, unless somebody has stopped it since this program queued it, and it raises the job's error.

**Test.** `tests/cluster/test_own_training.py`: `test_a_program_that_only_replays_ends_its_run_with_the_last_audit` and `test_a_program_hears_that_the_last_audit_has_failed`
