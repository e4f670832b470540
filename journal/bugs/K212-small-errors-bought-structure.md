# Errors under 1e-13 were removed beyond the proven bound if that gained structure (K212)

State: fixed

**Found by** independent testing of the known bugs, by a model. [An earlier fix](dropped-residue-times-a-large-spread.md) had left it as unproven.

**How it showed.** Fifty turns by 1.9e-14 under 200 Z gave an energy that was off by 1.6e-10. One turn by 9e-14 before 300 uses of a parameter gave a derivative that was off by 1.35e-10.

**Cause.** Such errors counted as random, and a parameter's uses divided only the budget of larger ones.

**Fix.** [Only the proof decides](../error-budget.md). That costs transpiled circuits sectors, which [is open](K253-transpiled-circuit-loses-sector.md).

**Test.** `tests/api/test_multiplied_errors.py::test_a_circuit_s_residue_shows`. On 0.5.0, 42 of its 48 rows fail.
