# `--warm-start` took the result of a run that had failed its audit

State: fixed

**Found by** independent testing of jobs on a standing cluster, by a model.

**How it showed.** A new training started from the doubted parameters, without a word.

**Cause.** It read the result below the one check.

**Fix.** That check is now in `Client.result`, [as for all readers](doubted-answers-are-passed-on.md).

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_no_reader_gets_doubted_values`
