# Lost amplitudes on a small disk stopped a run, even with `--save-state never`

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** With a shard damaged and no room for a state, every attempt failed before the first step.

**Cause.** A job always saved a damaged state again before it trained.

**Fix.** With `never` and steps to take, the damage is announced and the files are left as they are. `verify --repair` still computes them again. Dropping the saved state was rejected, since its files may only be on a node that is away.

**Test.** `tests/cluster/test_lost_files.py::test_lost_amplitudes_hold_up_no_run_that_is_to_save_none`
