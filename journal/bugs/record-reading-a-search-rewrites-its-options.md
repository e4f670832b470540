# Reading a search overwrote its steps, priority and ranks

State: fixed

**Found by** checking a record of clients' requests, by a model.

**How it showed.** After `analyze --priority -1`, a run of 400 steps at priority 5 had 1099511627776 steps at priority -1.

**Cause.** Lanczos's method makes its state only when it is read. The reader asked for that by an ordinary `resume`.

**Fix.** The goal keeps the reader's options apart, for that one job. The next command starts from the run's own again.

**Test.** `test_reading_a_search_leaves_its_options_alone` in `tests/api/test_one_step.py`
