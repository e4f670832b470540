# A run failed for good although its start had been computed again

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A search was removed, and computed again with the same bits. The client accepted it as the same start, and the leader then failed the run, since that search "has been deleted".

**Cause.** The leader demanded the first run's identity.

**Fix.** A state is found by its shape and digest, in whichever run has it. See [the design](../states-that-runs-read.md).

**Test.** `test_readers_outlast_what_happens_to_their_source` in `tests/cluster/test_sources.py`, with the event `recompute`.
