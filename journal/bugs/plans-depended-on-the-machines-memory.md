# Equal commands gave other last digits on machines of another size

State: fixed

**Found by** a change of the `crowd` trial, whose run no longer matched its reference. It was never released.

**How it showed.** Two runs had the same inputs and `--ranks`, and differed in their bits. A run that then lost its spare memory was forecast up to 21 times slower, and its check of psi could miss damage.

**Cause.** The planner chose marks and lent psi by the machines' number and size.

**Fix.** [Kept states](../kept-states.md) now change no bit, and belong to the placement. Whether psi is [lent](../lent-psi.md#which-plans-lend) follows from the problem and the options.

**Test.** `tests/forecast/test_spare_memory.py::test_the_same_inputs_and_ranks_get_the_same_plan_on_any_machines`, and `tests/forecast/test_lending.py::test_the_plan_is_the_same_on_any_machines`
