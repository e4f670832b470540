# An energy that was no eigenvalue had a residual of 2e-16

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** A triangle of H3 with five decimals was 6.4e-7 too high, and stretched H2⁺ in a weak field 9.4e-6.

**Cause.** The search was narrowed to symmetries that H only nearly keeps, and its residual was measured within them.

**Fix.** It is narrowed only if the terms that leave weigh under a tenth of the tolerance. Where the user's own irrep leaves terms out, the saved states are measured with the whole H.

**Test.** `tests/api/test_asked_states.py::test_a_residual_is_that_of_the_whole_hamiltonian`
