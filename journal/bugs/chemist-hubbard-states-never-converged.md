# A lattice's lowest states were doubted for their spins

State: fixed

**Found by** independent testing of chemistry, by a model.

**How it showed.** `solve("hubbard 4 u=4", states=2)` found the singlet and the triplet exactly, called them not converged, and advised a spin penalty.

**Cause.** Several states had a verdict of their own, which tested the spin even where any was allowed.

**Fix.** One verdict tests it only if the question has a multiplicity. Without one, `spin_contamination` is the distance from the nearest pure spin.

**Test.** `tests/api/test_asked_states.py::test_a_lattice_s_states_may_have_any_spin`
