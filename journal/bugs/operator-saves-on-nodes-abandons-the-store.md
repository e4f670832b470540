# Turning on `saves_on_nodes` abandoned the store's amplitudes

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After the change, `verify` called 82 intact files missing, a search began again, and `delete` left the files in the store for good.

**Cause.** The place of saved files follows only from the present cluster file.

**Fix.** A node refuses the change, in either direction, while the former place holds saves. It names the runs and the folder. The saves are not carried over: every reader and remover of files would need a second place. Adding or changing a `shard_folder` without a store has no such guard.

**Test.** `test_the_place_of_saves_changes_only_while_no_run_needs_it` in `tests/cluster/test_store_identity.py`
