# Damage during a Hamiltonian's change of basis was taken for the state

State: fixed

**Found by** independent testing of the ranks and their exchange, by a model.

**How it showed.** An amplitude changed by 0.1 before a Bravyi-Kitaev Hamiltonian was measured without a gradient. The energy was off by 1e-2, with no retry.

**Cause.** The digest that the measurement was checked against was taken after the change of basis.

**Fix.** The change must keep the exact norm, and on the full vector also a digest that ignores the order of amplitudes. That is two more trips through psi, only for such Hamiltonians. In a sector the change is one of signs, so a sign that flips just then is missed, as in the circuit itself. The pool's gradient is now always checked by the digest.

**Test.** `tests/rank/test_damage.py::test_a_changed_amplitude_is_detected_or_harmless`
