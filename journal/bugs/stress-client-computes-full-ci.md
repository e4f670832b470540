# The client computed a large full CI for nearly cylindrical orbitals

State: fixed

**Found by** independent testing of memory, by a model.

**How it showed.** For N2 (10, 14) it had taken 925 MiB after 88 s.

**Cause.** Ranks cannot hold Lz there, so the client followed the state itself, at any size.

**Fix.** The ranks find the Abelian irrep's states up to the wanted ones, and their measured Lz² tells which those are.

**Test.** `tests/api/test_asked_states.py::test_ranks_find_the_exact_energy_in_nearly_cylindrical_orbitals`
