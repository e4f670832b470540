# A list of active orbitals got another core than its writer's

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `--orbitals` on sorted Kohn-Sham orbitals of stretched N2 had 4 active electrons for 2.

**Cause.** The frozen orbitals were those of the lowest determinant that a search found.

**Fix.** `--frozen` states them, and is required where another core is nearly as low.

**Test.** `tests/chemistry/test_orbital_order.py`
