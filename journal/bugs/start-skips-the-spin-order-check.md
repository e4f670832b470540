# With `start=`, a blocked state was read as interleaved

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** `evaluate` of water gave -74.959 for -75.975, where the composed circuit was refused.

**Cause.** A start turned off all checks of the circuit, since it may have other electrons.

**Fix.** A start waives only the count of electrons. Its terms and gates settle the order or get it refused, and `check_alike` also heeds the order in which a Hamiltonian's electrons meet, for fidelities and overlaps.

**Test.** `test_a_start_settles_the_spin_order_or_is_refused` in `tests/api/test_meaning.py`.
