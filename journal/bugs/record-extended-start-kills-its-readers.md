# Extending a trained run ended the runs that read its state

State: fixed

**Found by** the independent record of 0.5.0's clients, by a model.

**How it showed.** A training from a stored start was the target of another. After `resume --steps` of the first, one killed rank failed the second for good: "has replaced that state's files".

**Cause.** No circuit alone makes such a state, so the reader had only its digest. The source's next save removed the only copy.

**Fix.** The state stays until its last reader is deleted. See [the design](../states-that-runs-read.md).

**Test.** `test_readers_outlast_what_happens_to_their_source` in `tests/cluster/test_sources.py`, with the events `extend` and `replan`.
