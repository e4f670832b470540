# A search committed nothing while machines kept losing their disks

State: fixed

**Found by** a model, which replaced one machine a minute under `exact`.

**How it showed.** Without a shard folder, no step was committed in 300 s, and the run stayed `running`. One loss after 129 s of search cost 152 s. A simulation began again too, also after a notice or on another number of ranks. No value was wrong.

**Cause.** A saved vector had one copy, which only ranks on its machine could read. So each loss sent the search back to step 0, and it saved nothing until it had caught up.

**Fix.** Files have [two homes](../two-homes.md), and a search saves while it catches up.

**Test.** `tests/cluster/test_second_homes.py`, and the last tests of `tests/cluster/test_saved_stages.py`

**An independent attempt**, by a model, [found no lost step](../two-homes.md#an-independent-attempt), but slow copies and faults on full disks, which are fixed. The first trial, with a loss every 43 s, now committed the last 21 steps in 101 s.
