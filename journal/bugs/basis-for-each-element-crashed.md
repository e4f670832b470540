# A basis for each element ended in an AttributeError

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `load_molecule(geometry, basis={"Li": "sto-3g", "H": "6-31g"})` crashed.

**Cause.** The search for core potentials took the basis for one name.

**Fix.** Each atom gets its entry and that entry's potential. `--basis "Li: sto-3g, H: 6-31g"` does the same. An atom without an entry is refused, since PySCF would leave it without functions.

**Independent attempt** (by a model). Fifteen forms of the basis gave PySCF's energy or a refusal.

**Test.** `tests/chemistry/test_basis_by_atom.py`
