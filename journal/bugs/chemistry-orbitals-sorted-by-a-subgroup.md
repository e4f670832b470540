# Orbitals sorted by a subgroup's irreps were taken in their given order

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `--active-space` was wrong in silence for 47 of 268 such files, as for BeH2 in C2v.

**Cause.** A sort was recognised only by the irreps of the full group, which the integrals show.

**Fix.** Any irreps that always precede the others [count as a sort](../stated-not-guessed.md#the-order-of-orbitals).

**Test.** `tests/chemistry/test_orbital_order.py`
