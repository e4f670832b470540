# `resume --replan` turned a doubted evolution into `done`

State: fixed

**Found by** independent testing of jobs on a standing cluster, by a model.

**How it showed.** After a failed audit, one `resume --replan` ended `done` with the faulty machine's rows. Spectra and searches did the same.

**Cause.** A replan reset the whole audit of any run that loads vectors, though evolutions and spectra keep their rows.

**Fix.** A replan keeps every doubt, and is refused while there is one.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_no_reader_gets_doubted_values`
