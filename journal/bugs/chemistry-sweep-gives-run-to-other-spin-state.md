# A sweep gave a singlet's run to the triplet of the same integrals

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The triplet failed, and the singlet started anew. No release had this bug.

**Cause.** Runs were matched to points by their qubit Hamiltonian, which is the same for every spin and irrep.

**Fix.** The electrons and the target are compared too.

**Test.** `tests/cli/test_sweep.py::test_points_with_the_same_integrals_keep_their_own_runs`
