# A blocked circuit got another state's energy by default

State: fixed

**Found by** review of the known limits, by a model.

**How it showed.** ffsim's UCJ circuit for H4 gave -1.344 for -2.115, with a warning.

**Cause.** The check could not tell the default order from a stated one, so it only warned.

**Fix.** It now can, and refuses unless an order is stated. It also covers ions and circuits with ancillas.
A trained hardware-efficient circuit shows its order only in its state. `evaluate` and `analyze` therefore follow its 4,096 largest amplitudes, and refuse it if nine tenths of the weight are the blocked reference, or lie in the blocked sector and leak far more from the other.

Three of twelve layered circuits for stretched BeH2 still showed their order nowhere, and were evaluated 0.26 to 0.77 hartree too high. Circuits and parameters that qshard makes now [carry their order](../spin-order.md). Interleaved is the convention for any others that show none.

**Test.** `tests/api/test_circuit_fit.py::test_a_blocked_circuit_needs_its_order_stated`, `tests/api/test_circuit_fit.py::test_a_stated_order_is_obeyed`, `tests/api/test_circuit_fit.py::test_parameters_alone_may_show_a_blocked_state`. `tests/api/test_carried_spin_order.py` and `tests/cli/test_export.py::test_what_is_written_carries_the_spin_order`.

**Independent attempt**, by a model. The order was lost by `CircuitBuilder.from_circuit`. A run's parameters met a molecule's terms in the other order in silence: in a warm start, as an observable, and in `overlap` and `transition`,
which gave 0 for one state (`test_a_run_meets_no_terms_in_the_other_order`). `status.params` had become a type that autograd refuses, and a run that 0.4.1 had warmed in the other order
did not go on. All are fixed. Sweeps held, and so did 0.4.1's other runs under the same command, except those whose determinants it had misplaced.
