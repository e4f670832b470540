# A smaller model landed on the wrong qubits of a blocked state

State: fixed

**Found by** independent testing of inputs and results, by a model.

**How it showed.** The ground state of three sites had the energy 2.52 for -0.418 under the model of two, in silence.

**Cause.** The model was mapped for its own number of orbitals, and the check of the width was skipped with that of the electrons.

**Fix.** A molecule's orbitals are the first of the state's `sites`, as Hamiltonian and as observable, with a warning. Where nothing tells the state's sites, further qubits are ancillas as in `evaluate`, also for a Green's function.

**Test.** `test_a_smaller_model_acts_on_the_first_sites_in_either_order` in `tests/api/test_meaning.py`.
