# A blocked circuit got another state's energy by default

State: partly fixed

**Found by** review of the known limits, by a model.

**How it showed.** ffsim's UCJ circuit for H4 gave -1.344 for -2.115, with a warning.

**Cause.** The check could not tell the default order from a stated one, so it only warned.

**Fix.** It now can, and refuses unless an order is stated. It also covers ions and circuits with ancillas.
A trained hardware-efficient circuit shows its order only in its state. `evaluate` and `analyze` therefore follow its 4,096 largest amplitudes, and refuse it if nine tenths of the weight are the blocked reference, or lie in the blocked sector and leak far more from the other.

A circuit whose gates and state both show no order still gets the default. Its file is the same for either order, so no reader can tell. Only a required option would end that, and it would refuse every program that relies on the documented default.

**Test.** `tests/api/test_circuit_fit.py::test_a_blocked_circuit_needs_its_order_stated`, `tests/api/test_circuit_fit.py::test_a_stated_order_is_obeyed`, `tests/api/test_circuit_fit.py::test_parameters_alone_may_show_a_blocked_state`. `tests/api/test_circuit_fit.py::test_a_blocked_circuit_without_any_sign_of_its_order` is expected to fail.
