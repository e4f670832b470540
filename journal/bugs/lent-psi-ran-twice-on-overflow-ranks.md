# Lent psi failed on one machine with some rank counts

State: fixed

**Found by** an independent attempt, by a model, which ran random circuits and molecules on random numbers of ranks. It was never released.

**How it showed.** A molecule's gradient of 24 qubits with `--ranks 6` on one machine failed in every attempt, with a chunk that "was damaged, or did not belong". The same ranks on several machines were right.

**Cause.** A rank with overflow shards has two ranges of indices, and ran each pass once for either, unless the pass was streamed. Between machines lent psi goes round by round instead. On one machine it was a pass like any other, so those ranks lent twice.
The tests' odd rank counts had several machines, or no overflow.

**Fix.** A pass that lends psi gets all of a rank's shards in one call.

**Test.** `tests/rank/test_lent_psi.py::test_ranks_of_one_machine_lend_their_overflow_shards_with_the_others`
