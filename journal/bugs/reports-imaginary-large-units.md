# Imaginary time blamed the start for large coefficients

State: fixed

**Found by** independent testing of users' reports, by a model.

**How it showed.** With a coupling of 2e6, a start with an overlap of 0.56 was said to have little or nothing of the lowest state.

**Cause.** The bound on errors is absolute, and grows with the coefficients. Its message knew one cause.

**Fix.** If errors can have grown by less than exp(5), the message names the coefficients and asks for larger units. The refusal stays, since such energies cannot be given to 1e-10.

**Test.** `tests/api/test_evolution.py::test_imaginary_time_names_coefficients_that_are_too_large_for_its_bound`.
