# A repeated `cluster import` could never bring a search's later steps

State: fixed

**Found by** independent testing of the states that runs read, by a model. No release had it.

**How it showed.** A running cluster was imported into a store with `saves_on_nodes = true`, and again after its `cluster down`. The command said that the search "keeps its own" amplitudes "and stays at step 4 of 9", though the store had none. A store with shared amplitudes did the same if neither import could copy them.

**Cause.** The guard for a run's saved vectors asked whether its entry names any, and an import leaves names without files.

**Fix.** A run is held back only if it has a vector to lose: one whose shared files are intact or, on nodes, one that it has saved since its last import.

**Test.** `test_later_steps_come_without_amplitudes_until_the_run_has_some_to_lose` in `tests/cluster/test_moving.py`.
