# An import ended at a save that was removed meanwhile

State: fixed

**Found by** an independent attempt (by a model) to break the store, before any release had one. It was seen in the code.

**How it showed.** `cluster import OLD.toml` failed, and left out the later runs and the queue.

**Cause.** A cluster that still runs removes its older saves, also between their check and their copy.

**Fix.** Such a run is reported as lacking amplitudes, like one whose files had gone before the check.

A run that is kept as a fork, or in a store with `saves_on_nodes`, gets no amplitudes either. That was not said, and now is (`test_an_import_says_that_a_fork_lacks_amplitudes`).

**Test.** `tests/cluster/test_store.py::test_an_import_goes_on_if_a_save_is_removed_meanwhile`
