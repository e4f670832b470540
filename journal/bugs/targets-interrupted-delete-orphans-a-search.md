# An interrupted `delete` left a training's search behind

State: fixed

**Found by** a model. A test that interrupts each deletion confirmed it.

**How it showed.** After Ctrl-C between its two deletions, the run `exact-...` stayed in the ledger, and repeating `delete` said that there was no such run.

**Cause.** The search is named after its training's identity, and the training was deleted first.
We suspected that a later run of that name could read the search's energy. It cannot, since each new run draws its own identity.

**Fix.** The searches go first, unless the training is queued and so will not be deleted. They are looked for again afterwards, since a waiting `solve` may have begun one meanwhile.

**Test.** `tests/cluster/test_exact_runs.py::test_an_interrupted_delete_leaves_no_search_without_its_training`
