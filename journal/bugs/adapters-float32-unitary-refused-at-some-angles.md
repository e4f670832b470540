# A unitary matrix in single precision was refused at some angles

State: fixed

**Found by** independent testing of the fixes to the adapters, by a model.

**How it showed.** `matrix_exp(x * J)` in float32 was said not to stay unitary. No release had this.

**Cause.** Rounding was measured against the slope of one generic sum of the entries, which is near 0 at some angles, and with a tolerance
for double precision.

**Fix.** Four sums are tried, and single precision has its own tolerance.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_checking_a_matrix_in_single_precision_leaves_torchs_graph_alone`
