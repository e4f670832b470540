# A model in meV had "no singlet"

State: fixed

**Found by** independent testing of `exact`, by a model.

**How it showed.** A d⁴ ion with 50 singlets was refused by `FciSolver`, and a Hubbard star by `solve`.

**Cause.** The selected CI raised other spins by at most 128, and took what it then lacked for an empty space.

**Fix.** It raises them until the matrix's own width is passed. Margins and penalties grow with the unit, and an empty space is known by counting.

**Test.** `tests/api/test_asked_states.py::test_a_singlet_far_above_other_spins_exists_in_large_units`, `tests/oracle/test_targets.py`
