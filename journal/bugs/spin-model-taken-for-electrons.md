# A spin model with four-spin terms was taken for electrons

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** `structure_factor` of 8 spins with XXXX terms gave that of 4 electron sites. After `evolve`, correlations did too.

**Cause.** A guess from the terms' parities counted like a stated order, and was stored as one.

**Fix.** Only a molecule or a stated order makes electrons ([What a state means](../meaning.md)). The order that results carry is guessed only from terms that nearly keep the electrons and have Jordan-Wigner's strings.

**Test.** `test_a_spin_model_is_not_taken_for_electrons` in `tests/api/test_meaning.py`.
