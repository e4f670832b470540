# Calibrating the forecast changed plans, and so the bits of growing runs

State: fixed

**Found by** a review of the design, by a model.

**How it showed.** With the rates of opposite spins 20% lower, a plan of 28 qubits had 21 `OppositeSpinPass`es in place of a `PairPass`. No test failed.

**Cause.** The planner read `placement/rates.py`, which had no version and which `calibrate --write` rewrites.

**Fix.** The planner has [its own rates](../one-planner.md#frozen-rates), and a test pins them and its plans to `PLANNER_VERSION`.

**Test.** `tests/compiler/test_planner_version.py`
