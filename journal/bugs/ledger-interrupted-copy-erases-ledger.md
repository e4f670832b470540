# An interrupted copy made a later start erase every run

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** The node with the only folder was killed during the copy. The cluster served, and lost all 9 runs at its next cold start.

**Cause.** The next attempt found no folder, and let the generation serve with `/copying` in it. A database with that key counted as empty.

**Fix.** The first record is written only if that key is absent. Otherwise the members found another generation. A database that has served is read whole despite the key.

**Test.** `tests/compat/test_interrupted_copy.py`, `tests/storage/etcd/test_read_back.py::test_half_a_copy_does_not_serve_though_its_folder_has_gone`.
