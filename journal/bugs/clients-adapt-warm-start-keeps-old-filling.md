# ADAPT-VQE on a spin lattice kept its warm start's filling

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** `down=1` went on from a run with `down=3` and ended 1.88 below its exact energy, with no warning.

**Cause.** A lattice's earlier circuit was a candidate whatever it conserved, and the lowest candidate was taken. A doubt was logged only
for a run with a target state, which lattices lack.

**Fix.** The circuit must conserve this lattice's number of spins down, or else the run starts afresh. Every doubt of a finished optimizer
is logged.

**Test.** `tests/api/test_lattice_filling.py::test_adapt_goes_on_only_from_a_circuit_of_its_filling`,
`tests/api/test_lattice_filling.py::test_a_lattice_that_has_not_converged_gets_a_warning`
