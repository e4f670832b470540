# `overlap` compared amplitudes that were in different orbitals

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** The guide's fidelity of square H4 was 0.001954 for 1, since `--irrep` gave one run other orbitals.

**Cause.** `overlap` compared only optimised orbitals. The comparison in `transition` was not shared.

**Fix.** `same_orbitals` serves both, and the warm start of `exact`. Small states of one molecule are compared across their orbitals, and others are
refused. Runs without coefficients are compared by their repulsion: comparing all terms, as `transition` did, would have refused one FCIDUMP in two
fields.

**Test.** `test_states_are_compared_in_a_field_but_not_across_geometries` in `tests/api/test_sameness.py`
