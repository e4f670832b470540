# An evolution without a `run` outlives its program

State: open

**Found by** independent testing of the clients, by a model.

**How it showed.** A program on a standing cluster was killed during `evolve`. The evolution kept its slot to the end, and stayed in the ledger under a random name.

**Cause.** `temporary_run` in `api/runs.py` makes an ordinary run, which only the client removes. Spectra, `nevpt2` and the exact solver for PySCF use it too.

**Fix.** None was tried yet. The leader must end and delete a temporary run whose client has stayed away, with patience for one that reconnects.

**Test.** `tests/open/test_life.py::test_an_evolution_without_a_run_ends_with_its_program` is expected to fail.
