# A run from a CASSCF state was refused on another processor

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** The same `evolve` or `greens_function` of a search with optimised orbitals was refused under another processor's BLAS.

**Cause.** The client multiplies the first orbitals by their rotation, and the last digits went into the new run's notes, which are part of its identity.

**Fix.** A call takes the run's stored orbitals if they have the same checksum, and lie within 1e-12 of its own.

**Test.** `test_optimised_orbitals_that_a_processor_rounds_otherwise_refuse_no_reader` in `tests/api/test_stored_questions.py`.
