# A state made from another forgot its spin order

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** Water's blocked Pauli terms had the occupations 2, 2, 0, 0, and after an evolution under a weak field 2, 0, 2, 0.

**Cause.** Each call guessed from the nearest operator, and an order that no molecule had stated was not passed on.

**Fix.** A run stores and inherits its meaning: [What a state means](../meaning.md).

**Test.** `test_a_derivation_that_changes_nothing_keeps_every_answer` in `tests/api/test_meaning.py`.
