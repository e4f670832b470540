# The mutant that overwrites entries had been weakened twice, and a test had been deleted (T3)

State: fixed

**Found by** a model, which read the history of the tests.

**How it showed.** To be caught on a busy machine, the mutant had been given two more defects and a longer `silence_s`.
The test that only a request starts a run which its last leader has finished had gone with one of two fixes for that.

**Cause.** The trial left two orders to chance: a quick rival removed the late write, and the frozen client timed out
before it heard of it. The remaining fix for a finished run lies in the job, and the test was of the storage.

**Fix.** The mutant has its first two edits and the default timeouts again. Its trial, `two-commands/late-commit`,
holds the rival still and wakes the client last. The sound product runs that trial too. The deleted test is back at
the level of the leader, and fails if the job does not take its run before it looks for work.

**Test.** `tests/faults/test_trials.py::test_a_broken_product_is_caught`,
`tests/cluster/test_concurrent_requests.py::test_only_a_request_starts_a_run_that_its_last_leader_finished_meanwhile`
