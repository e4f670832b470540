# A CAS object's average became one of other states

State: fixed

**Found by** independent testing of the chemistry, by a model.

**How it showed.** A `state_average_mix` of a singlet and a triplet gave two singlets, with a gap of 3.12 eV for 2.55. Weights of 0.9 and 0.1 became equal.

**Cause.** Spin and symmetry were read from the first solver alone, and the weights not at all.

**Fix.** A run has one spin and equal weights, so several solvers are refused, and so are unequal weights if orbitals are optimised. A plain average may hold a triplet too, so the spin of each solved root is measured.
We first missed the single root that `state_specific_` keeps.

**Test.** `tests/api/test_whole_pyscf_objects.py::test_an_average_that_a_run_cannot_have_is_refused`
