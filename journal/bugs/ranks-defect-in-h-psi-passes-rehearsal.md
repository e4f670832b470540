# A machine that always computes H psi wrongly can pass the test of a new machine

State: open

**Found by** a model that read [the rehearsal's limits](rehearsal-skips-remaps-and-digests.md).

**How it showed.** With a sweep of Pauli terms switched off, a rank returns a wrong energy and still has the rehearsal of a sound one. No real machine has shown it.

**Cause.** For a training, the rehearsal and the proof run only the circuit. A step's own checks show damage, but not arithmetic that is wrong in a consistent way. A defect that begins after the test, and keeps the norm and the checksum, is missed as well.

**Fix.** None yet. Both tests would have to run a whole step, about four times their work, while a handover has only its notice. A later defect needs all work done twice.

**Test.** `tests/rank/test_rehearsal.py::test_a_machine_that_leaves_out_terms_fails_its_rehearsal` is expected to fail.
