# The search of an interrupted `solve` outlived `stop` and `delete`

State: fixed

**Found by** independent testing of a standing cluster, by a model.

**How it showed.** After Ctrl-C of `solve --exact`, the advised `stop` left its run `exact-...` on the ranks, and `delete` left it in the ledger.

**Cause.** Only the interrupted command knew of that run.

**Fix.** `stop` and `delete` also act on each search whose name has the training's identity.
Our first fix read the run for its last step. That missed the search of an earlier step, once `resume` had gone on, and an error of that read kept the run from being deleted. Now `delete` tells which run it is, and [removes the searches first](targets-interrupted-delete-orphans-a-search.md).
Independent testing of the clients, by a model, found the earlier step too, and that `stop` of a directory left its search running.

**Test.** `tests/cluster/test_exact_runs.py::test_the_search_of_an_interrupted_solve_ends_with_its_training`, and the test after it
