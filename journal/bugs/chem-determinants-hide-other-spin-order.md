# Determinants hid that a circuit has the other spin order

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** A blocked UCCSD of water with `--determinants`, and without `--spin-order`, trained to 17 mHa above its minimum. The
warning that comes without determinants was missing.

**Cause.** The circuit was checked after the determinants had replaced its reference, and they always have the order that is being used.

**Fix.** Its own reference and the spins that its gates keep are checked first. It stays a warning, as without determinants, since such a
circuit is valid and its energy is right for it.

**Test.** `tests/api/test_spin_order.py::test_determinants_do_not_hide_the_order_of_a_circuit`
