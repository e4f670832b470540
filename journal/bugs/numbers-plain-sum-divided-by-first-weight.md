# `rz(3 f - g)` lost digits at large parameters

State: fixed

**Found by** independent testing of the fix for brackets, by a model.

**How it showed.** With f near 1.3e10 and g = 3 f - 1, the energy was off by 1.6e-6, though the angle is exact as written.

**Cause.** The check of drift took a plain sum of products for harmless. But lowering divides it by its first weight, which rounds the others anew.

**Fix.** A plain sum is left out of the drift only if its first weight is a power of two and no atom repeats.

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_sum_that_is_exact_as_written_stays_exact`
