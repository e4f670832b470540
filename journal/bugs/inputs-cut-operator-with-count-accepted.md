# An operator that was cut short was computed, though its title counted its terms

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** Four of Qiskit Nature's six terms gave 0 for 4. A cut inside a coefficient of PennyLane's sum left a constant.

**Cause.** The title was skipped, and a last bare number is a valid term.

**Fix.** Counts are compared, also a `SparseObservable`'s. A last bare number without a line break is refused if the formula writes a constant with `I` elsewhere. Refusing it always would break `Z0 + 1`. A cut between the terms of a form without a count cannot be seen.

**Test.** `tests/formats/test_whole_operators.py::test_every_cut_of_an_operator_that_counts_its_terms_is_refused`, and the next
