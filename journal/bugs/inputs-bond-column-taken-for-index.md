# Strengths under the name `bond` were skipped

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `site1,site2,bond (meV)` gave every bond the strength 1.

**Cause.** A column was idle by its name alone. A scale in brackets was dropped like a unit.

**Fix.** In a table without strengths, a skipped column of numbers must be an index. A number in a header's brackets is refused.

**Test.** `tests/formats/test_nothing_skipped.py::test_bonds_in_doubt`
