# `cluster import` stranded the runs that start from an imported run

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The source's name was taken, so it arrived as `ground.fork1`, without amplitudes. Its reader then failed for good. So did the readers of a run that was deleted and brought back.

**Cause.** Such a run gets a new identity, and readers looked only for the old one. Its files were not copied, since their names end in the old identity.

**Fix.** The files are copied under the new identity, and a reader finds its state by content. See [the design](../states-that-runs-read.md). An import that cannot bring a state which an imported run reads says so, and fails.

**Test.** `test_readers_outlast_what_happens_to_their_source` in `tests/cluster/test_sources.py`, with the event `import`.
