# `FciSolver` raised raw errors for a list or a matrix that is not square

State: fixed

**Found by** a model. The test that showed it was not recorded.

**How it showed.** `transform_ci_for_orbital_rotation` ended in a `TypeError` or an `AttributeError` for nested lists, and in PySCF's bare assertion for a 4 by 3 matrix.

**Cause.** Only the test for a rotation made an array of it, and nothing checked its shape.

**Fix.** It becomes an array first. Any shape but a square matrix, or one for each spin, is refused with the cause.

**Test.** `tests/api/test_asked_states.py::test_a_solver_s_transformation_may_be_a_list_but_must_be_square`
