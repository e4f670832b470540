# A PennyLane `Molecule` with its own exponents got the standard basis

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** `Molecule(alpha=...)` was computed in the named basis, in silence.

**Cause.** Only its geometry and the basis's name were read. The first fix compared the exponents only if `normalize` was set.

**Fix.** A molecule whose basis differs from the standard one with the same settings is refused.

**Test.** `tests/chemistry/test_from_geometry.py::test_pennylanes_molecule_keeps_its_unit_charge_and_basis`
