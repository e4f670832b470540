# Strengths under the name `bond` were skipped

State: fixed

**Found by** independent testing of the inputs, by a model.

**How it showed.** `site1,site2,bond (meV)` gave every bond the strength 1.

**Cause.** A column was idle by its name alone. A scale in brackets was dropped like a unit.

**Fix.** In a table without strengths, a skipped column of numbers must be an index. A bracket in a header that begins with a factor is refused. We first refused any number there, and so `(S=1/2)` and `(1/cm)`.

**Test.** `tests/formats/test_nothing_skipped.py::test_bonds_in_doubt`
