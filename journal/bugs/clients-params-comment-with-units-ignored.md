# Names in a parameter file's comments were ignored if they had a unit, a capital or a remark

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Under `# gamma(rad) beta(rad)` the values went by position to a circuit with the inputs `beta, gamma`.

**Cause.** A word had to be the name itself, and a comment of mostly other words was skipped.

**Fix.** Words that name every input once, but for their case or a unit, are obeyed. Requiring all of them keeps `# Gamma point` a remark.
Comments beside the values that begin with the names in another order, and go on, are refused.
Since [prose no longer changes a value](../prose-in-inputs.md), such loose names are refused too if their order is not the circuit's.

**Test.** `tests/formats/test_parameter_names.py::test_loosely_spelled_names_never_move_a_value`,
`tests/formats/test_parameter_names.py::test_remarks_that_begin_with_names_in_another_order_are_refused`
