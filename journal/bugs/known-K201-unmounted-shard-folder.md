# An unmounted shard folder took amplitudes in silence (K201)

State: fixed

**Found by** the project's own review, and shown again by independent testing of the store, by a model.

**How it showed.** Without a store, a node whose `--shard-folder` was not mounted wrote its shard files into the empty mount point. The save was confirmed, and went with that machine.

**Cause.** Only a store had a label, and a save made any folder that it lacked.

**Fix.** A shard folder has the label `.qshard`, which `cluster init` makes. Ranks look for it before each save of a state or a position. A folder that holds a save or a leader's note of an earlier release gets it when it is first looked for. Without it, steps go on without amplitudes, with a notice.

**Test.** `test_an_unmounted_shard_folder_takes_no_amplitudes` in `tests/cluster/test_store_failures.py`, and `test_only_a_shard_folder_that_was_in_use_gets_a_label` in `tests/storage/test_failures.py`
