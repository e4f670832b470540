# `exact` gave a rough hint of a lower spin, and mixed the spins of one level

State: fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** The hint was once 540 mHa off. Two Hubbard sites without hopping got a state of spin 0.997.

**Cause.** The hint came from 48 functions. A lattice's states may have any spin, and H alone does not tell apart those of one level.

**Fix.** The hint is that of `solve`'s survey. A state that has converged is projected on one spin, in the two vectors that every method has, and must then meet the tolerance again.
We had thought that this needs the whole level. It does not, since the projection commutes with H and keeps the state orthogonal to the pure ones before it.
Zeroing the couplings between spins was not enough: independent testing found that rounding still mixed equal levels when the found states were diagonalised. That is now done within one spin.
It also found a search without end, since being orthogonal to nearly pure states gave back the trace that each projection removed. A state that meets the tolerance right after its projection is now kept.
A state that is pure already costs two more applications of S², or three in Lanczos's method. Searches that 0.4.0 began keep their bits, and their warning.

**Test.** `tests/api/test_asked_states.py::test_several_states_are_told_of_a_lower_spin_too`, `tests/api/test_asked_states.py::test_equal_levels_of_a_lattice_have_pure_spins`, `tests/api/test_asked_states.py::test_two_separate_chains_of_spins_make_a_singlet_and_a_triplet`
