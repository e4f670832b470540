# `spectrum` refused PennyLane's fermionic operators

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** A bare `FermiSentence` got "give an operator, or a dictionary from names to operators".

**Cause.** It is a subclass of `dict`.

**Fix.** Fermionic operators are recognised before dictionaries.

**Test.** `test_a_fermionic_operator_is_no_dictionary_of_names` in `tests/api/test_given_lists.py`.
