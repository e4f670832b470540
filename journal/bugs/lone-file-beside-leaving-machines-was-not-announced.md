# A file that no machine could take stayed alone in silence

State: fixed

**Found by** the leader's simulation, once another change had shifted its random choices.

**How it showed.** A run on two machines saved a position because one was drained. The other machine's file got no copy, and no notice said so.

**Cause.** Only a copy that failed was announced. Here none was tried, since a machine that leaves takes none.

**Fix.** A job on several machines announces any file that stays on one.

**Test.** `tests/simulation/test_seeds.py::test_no_promise_is_broken`
