# The two components of a Π state had different energies

State: fixed

**Found by** review of the chemistry inputs, by a model.

**How it showed.** In an active space, `E1x` of OH lay 2.7 mHa above `E1y`, and `E1gy` of F2+ 66 mHa above `E1gx`.

**Cause.** Hartree-Fock puts the hole into either π orbital, and its orbitals suit only that one.

**Fix.** For a geometry or `Mole` the axes are free, so the labels are turned by a quarter if that gives the wanted component the lower
determinant. No integral changes. Orbitals that the user gives keep their labels.

**Test.** `tests/chemistry/test_unproved_states.py::test_both_components_of_a_pi_state_have_the_ground_state_s_energy`
