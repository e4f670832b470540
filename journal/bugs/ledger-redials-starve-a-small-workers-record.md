# Lookups of a dead coordinator's name hold up a small worker's record

State: fixed

**Found by** an independent attempt to break [our fix](ledger-rebooted-member-started-before-workers-testified.md), by a model.

**How it showed.** A named coordinator was dead, and lookups of its name took 40 s. With a worker of two cores, a run fell from 24 steps a second to 1, and the worker's record was up
to 10 s old. No step was lost. With 32 cores it did not show.

**Cause.** By reading, the ordinary redials' lookups fill the default thread pool, which also writes the record.

**Fix.** The record has a thread of its own, and [no step waits for it](../ledger-alarm.md).

**Test.** `tests/cluster/test_reboots.py::test_the_record_is_written_while_lookups_hang`.
