# A blocked circuit got another state's energy by default

State: fixed

**Found by** review of the known limits, by a model.

**How it showed.** ffsim's UCJ circuit for H4 gave -1.344 for -2.115, with a warning.

**Cause.** The check could not tell the default order from a stated one, so it only warned.

**Fix.** It now can, and refuses unless an order is stated. It also covers ions and circuits with ancillas. A circuit that shows no order, or an operator that is no molecule, still gets the default.

**Test.** `tests/api/test_circuit_fit.py::test_a_blocked_circuit_needs_its_order_stated`, `tests/api/test_circuit_fit.py::test_a_stated_order_is_obeyed`
