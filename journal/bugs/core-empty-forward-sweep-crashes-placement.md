# A large sector crashed on several ranks if its forward sweep had no pass

State: fixed

**Found by** independent testing of the step, by a model.

**How it showed.** The gradient of an orbital rotation in 28 qubits on two ranks ended in an `IndexError`, as did ADAPT-VQE from several determinants. Release 0.4.1 computed both.

**Cause.** The guides for kept states read the last pass of the forward sweep. A product start, loaded determinants or last singles can take all its gates. A simulation's trial stage read its first pass likewise.

**Fix.** With no gates, the Hamiltonian's first pass gives the home layout, and the trial stage has no zeros to keep.

**Test.** `test_a_sector_that_keeps_states_needs_no_pass_of_gates` in `tests/rank/test_rare_placements.py`, and `tests/api/test_trivial_circuits.py`
