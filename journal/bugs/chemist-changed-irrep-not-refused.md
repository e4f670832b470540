# A run for B1u answered a request for A1u

State: fixed

**Found by** independent testing of the chemistry inputs, by a model.

**How it showed.** The second `solve` returned the stored Δ state for Σ⁺.

**Cause.** A run's recipe has the irrep's number, which is 5 in both groups.

**Fix.** The group is stored and compared. Older runs are compared by the name of their state.

**Test.** `tests/chemistry/test_wanted_state.py::test_a_run_refuses_an_irrep_of_another_group_with_the_same_number`
