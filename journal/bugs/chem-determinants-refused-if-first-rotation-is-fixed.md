# Determinants were refused for an ansatz whose first rotation is fixed

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** A partly frozen Givens ansatz was said to have a start of other determinants. No release had this bug.

**Cause.** Any CX before a fixed controlled RY was taken for a start.

**Fix.** Only the gates that a start really has count: a rotation by an angle other than 0, of the lowest of the qubits that its CX gates
join. A fixed excitation that is written in just that way is still refused before gates with parameters, since it is the same file as a
start.

**Test.** `tests/api/test_two_starts.py::test_a_fixed_rotation_that_no_start_has_stays`
