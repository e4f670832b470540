# A child that was forked beside a busy PennyLane thread could hang for ever

State: fixed

**Found by** a failure of the tests of forks, followed up by a model.

**How it showed.** `test_a_fork_beside_a_busy_thread_does_not_inherit_its_locks` timed out once. In a loop, the eleventh child hung in
`tape.wires`.

**Cause.** Python 3.11's `cached_property` has one lock for all instances, and the child inherited it from a thread that was reading a tape.

**Fix.** The locks of a tape's cached properties are renewed in the child. The Qiskit adapter no longer has such a property.

That was not enough: a second loop hung on PennyLane's lock for recording, which is now renewed too.

**Test.** `tests/adapters/test_forked_tapes.py::test_a_fork_while_another_thread_reads_or_records_a_tape`
