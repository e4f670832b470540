# A closed `analyze` held a finished search at its priority

State: fixed

**Found by** independent testing of the core, by a model.

**How it showed.** `analyze` waited behind a training and was ended. `analyze --priority 5` then waited too, and `resume --priority 5` changed nothing.
A reader that was refused for its `--min-ranks` left the search `refused`.

**Cause.** [An earlier fix](record-reading-a-search-rewrites-its-options.md) let the job that makes the state keep its first reader's options. A reader's ranks were not checked before the run was written to.

**Fix.** The job gets the highest priority of those that ask for it, and while it waits, the fewest ranks. A reader's ranks are checked first.
We first took the latest reader's ranks. Independent testing showed that a closed `--min-ranks 2` then held up an earlier reader.

**Test.** `tests/cluster/test_readers_of_a_search.py`
