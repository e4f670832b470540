# CCSD(T) of Δ was the yardstick for Σ⁺

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** NH's ¹Σ⁺ was called 70 mHa too high.

**Cause.** A πx² reference is half Σ⁺ and half Δ, and CCSD falls to the lower.

**Fix.** CCSD(T) is left out unless the reference has the wanted Lz². It also raises no doubt where the selected CI is exact.

**Test.** `tests/chemistry/test_wanted_state.py::test_ccsd_t_is_no_yardstick_for_sigma_from_a_half_filled_pi_shell`
