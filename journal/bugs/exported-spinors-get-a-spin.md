# An exported run over spinors got a wrong S²

State: fixed

**Found by** independent testing of molecules' training, by a model.

**How it showed.** The exported singlet of H4 from `GHF` had S² = 0.088, and matrices that were summed over spin.

**Cause.** The files said nothing of spinors, and terms that change each spin's count passed for any other operator.

**Fix.** The exported circuit carries its meaning. Bare terms show spinors if their repulsion changes the spins in both orders.

**Test.** `test_the_terms_of_spinors_show_that_they_have_no_spin` and `test_a_derivation_that_changes_nothing_keeps_every_answer` in `tests/api/test_meaning.py`.
