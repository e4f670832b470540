# Determinants did not replace X gates that follow a global phase

State: fixed

**Found by** independent testing of the compiler, by a model.

**How it showed.** H2 gave +0.718 for -1.137, with no warning: the X gates acted on the determinants.

**Cause.** Only X gates at the very front counted as the reference, and a circuit with none was taken to have no reference.

**Fix.** Global phases and identities may stand among them. A circuit without such gates is lowered, and refused if it fills a reference in another way. An `rz` before an X is among those, since it may have been moved there from either side.

**Test.** `tests/api/test_awkward_training.py::test_determinants_replace_a_reference_or_refuse_it`
