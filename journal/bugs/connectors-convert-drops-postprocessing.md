# `convert` dropped the classical part of a transform

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** Under `split_non_commuting`, `-0.5 Z Z` became `Z Z`, so training found the maximum.

**Cause.** The transform's post-processing was thrown away.

**Fix.** It is traced like the angles. If it is a fixed linear function of the means, it goes into the operator. Anything else is refused.

**Test.** `tests/adapters/test_converted_qnodes.py::test_a_transforms_coefficients_reach_the_operator`,
`tests/adapters/test_converted_qnodes.py::test_a_transform_that_is_not_linear_is_refused`
