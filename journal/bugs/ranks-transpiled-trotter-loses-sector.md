# Counting the noise of rebuilding cost a transpiled Trotter circuit its sector

State: fixed

**Found by** independent testing of the fixes to the compiler, by a model.

**How it showed.** An XXZ chain of 54,000 gates from Qiskit's level 2 was refused with `storage="sector"`. No release had this.

**Cause.** [Differences below the noise of doubles](compiler-rebuilding-noise-uncounted.md) were added up, about 5e-15 for each block. The change had been measured on excitations and short circuits, which gave under a sixth as much for each gate.

**Fix.** The change was undone, since it hit plain use and the old bug needs a contrived circuit.

**Test.** `tests/transpiled/test_corpus.py::test_the_arithmetic_of_rebuilding_does_not_spend_the_budget_of_a_trotter_circuit`
