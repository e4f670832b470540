# A shard folder that 0.5.0 has never used takes no saves until it is labelled

State: open

**Found by** independent testing of the store's fixes, by a model.

**How it showed.** 0.5.0 made a cluster with `--shard-folder`, which had saved nothing before the upgrade. A training then ended without amplitudes, and with a notice. The `touch` that the notice advised failed, since the folder did not exist.

**Cause.** 0.5.0 made the folder at the first save. Until then it looks just like a [failed mount](known-K201-unmounted-shard-folder.md).

**What was tried.** The notice's command now makes the folder too, and `resume` then saves the amplitudes. Two ways to label it unasked were ruled out by reading: if the ledger has no run, and if the nearest existing parent is not empty. Both also hold at a first start without the mount, and would label the mount point for good.

**Test.** `test_a_shard_folder_that_an_earlier_release_never_made_takes_saves` in `tests/open/test_store.py` is expected to fail. `test_the_advised_command_labels_a_shard_folder_that_was_never_made` in `tests/storage/test_failures.py` runs the advice.
