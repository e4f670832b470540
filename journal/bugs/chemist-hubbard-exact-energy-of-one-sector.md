# The exact energy of a lattice without hopping was that of the Néel state's sector

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `hubbard 4 u=-4 t=0` had the exact energy 0 instead of -8, and both 0 and -8 were called converged.

**Cause.** Setting the reference also made its symmetry the target, for lattices and k-points alike. An energy below the exact one
raised no doubt.

**Fix.** `with_reference` sets a reference and leaves the target. An energy below the exact one is a doubt.

**Test.** `tests/chemistry/test_wanted_state.py::test_the_exact_energy_of_a_lattice_is_the_lowest_at_its_filling`
