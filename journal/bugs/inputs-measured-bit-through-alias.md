# A bit that was measured or assigned through a `let` kept its old value

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** A branch on it was taken wrongly, in silence.

**Cause.** The alias marked only its first register, and only when it was declared.

**Fix.** An alias knows all its registers. Each write through it makes them unknown, so that a later use is refused. Until then they keep their values.

**Test.** `tests/formats/test_qasm_classical.py::test_what_cannot_be_known_or_is_wrong_is_refused`
