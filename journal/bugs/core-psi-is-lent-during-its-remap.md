# psi was lent before its remap had ended

State: fixed

**Found by** independent testing of the step, by a model. Independent testing of the schedule, by a model, found the other gaps below.

**How it showed.** A molecule of 24 qubits in Bravyi-Kitaev form, on two ranks, ended `done` with a gradient that was off by 1.3e-5. With larger angles its sound steps were called damaged.
With two index bits swapped on purpose, an energy alone passed every check, off by 0.04.

**Cause.** Tasks named their memory by free strings. A remap wrote `psi, home`, and the stages of lent psi named only `lam` and `pair N`, so nothing ordered them. More was undeclared: that displaced buffers and
their sums lie in psi, that the first slice of a `ClearPass` cleared lam for all, and that one among gates cleared it too. Norms and sums cannot see a wrong layout, and the overlap sees it only in second order.

**Fix.** Each action has [a typed footprint](../footprints.md), from which the order follows, and every finished schedule is checked. psi must have the forward sweep's digest when it is lent.
A `ClearPass` is never cut, and does nothing among gates.

**Test.** `tests/rank/test_any_order.py`, which also puts each gap back, and `tests/placement/test_checking.py`
