# Amplitudes that no run needed kept the nodes from starting

State: fixed

**Found by** independent testing of the store's fixes, by a model.

**How it showed.** Under 0.5.0, `saves_on_nodes` was turned on, and a run from before was deleted. After the upgrade no node started, and each advised to change the setting back until that run could be deleted.

**Cause.** The [guard of that setting](operator-saves-on-nodes-abandons-the-store.md) counted every save in the former place, and 0.5.0 had left this one there.

**Fix.** A save counts only if its run's entry names it, or that entry cannot be read. The node's log names the others. A cluster whose run still names a save in the former place is refused as before, with the two ways on.

**Test.** `test_the_place_of_saves_changes_only_while_no_run_needs_it` in `tests/cluster/test_store_identity.py`
