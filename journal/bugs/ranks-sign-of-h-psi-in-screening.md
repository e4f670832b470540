# A flipped sign of H psi passed while ADAPT-VQE measured its pool

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** A run drifted from its twin.

**Cause.** Only the length of H psi was compared afterwards.

**Fix.** Its sum is compared too. While a sector's own signs are changed back, just before the pool, the length is still the only check.

**Test.** `tests/rank/test_damage.py::test_a_sign_of_h_psi_that_flips_while_a_pool_is_measured_is_detected`
