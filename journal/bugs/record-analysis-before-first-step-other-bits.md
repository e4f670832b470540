# Before a run's first step, its analysis changed with the ranks

State: fixed

**Found by** checking a record of clients' requests, by a model.

**How it showed.** One to four ranks gave up to three different density matrices, 1.8e-15 apart.

**Cause.** An analysis is planned like the last step's state, and there was none.

**Fix.** `Client.shape` then reads the run's plan.

**Test.** `tests/cluster/test_readers.py`
