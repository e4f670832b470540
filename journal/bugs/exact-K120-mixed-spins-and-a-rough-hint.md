# `exact` gave a rough hint of a lower spin, and mixes spins of one level

State: partly fixed

**Found by** a review of the manual's limits, by a model.

**How it showed.** The hint was once 540 mHa off. Two Hubbard sites without hopping get a state of spin 0.997.

**Cause.** The hint came from 48 functions. A lattice's states may have any spin, and H alone does not tell apart those of one level.

**Fix.** The hint is that of `solve`'s survey. The mixture stays, with its measured spin and a warning: it is an eigenstate of the right energy. Separating it needs the whole level, of unknown size, or a term in S² that is large enough to move the energies.

**Test.** `tests/api/test_asked_states.py::test_several_states_are_told_of_a_lower_spin_too`, and the expected failure `tests/api/test_asked_states.py::test_equal_levels_of_a_lattice_have_pure_spins`
