# With shots, an open control inside `exp` or an overlapping sum is measured as closed

State: fixed

**Found by** independent testing of the changes to the adapters, by a model.

**How it showed.** 1.562 for 1.290.

**Cause.** For those the device still takes PennyLane's eigenvalues, which ignore control values.

**Fix.** `spectrum_of` goes into an exponential, and into each group of a sum or product. Parts that overlap are diagonalised from their matrix, with orthogonal eigenvectors. PennyLane's are not, where it cannot tell that the matrix is Hermitian.

**Test.** `tests/adapters/test_pennylane_parity.py::test_samples_of_an_open_control_inside_an_exponential`, `::test_samples_of_an_open_control_among_overlapping_parts`
