# A `MolecularData` with a geometry of text and stated electrons ended in a TypeError

State: fixed

**Found by** independent testing of the connectors, by a model. It was never released.

**How it showed.** `load_molecule` raised "'int' object is not iterable".

**Cause.** The check for a core potential added up `protons`, which OpenFermion sets to 0 for such a geometry.

**Fix.** It takes a number as well as a list.

**Test.** `test_electrons_may_be_stated_beside_a_geometry_of_text` in `tests/chemistry/test_refused_sources.py`
