# The natural gradient took all its 100 products for 11 parameters

State: fixed

**Found by** an independent attempt (by a model) on the reference case of 8 qubits: 15 of 21 steps took six times as long as the others, and on five ranks sent ten times the bytes. Every value was right.

**Cause.** Products are only as accurate as the tolerance needs, so after as many directions as parameters their errors can leave a residual just above it. That residual lies along the earlier directions. Making the next one conjugate to them left only rounding, which has a positive curvature like any vector, so the test for that never ended the loop.

**Fix.** The loop ends when less than a thousandth of a direction is left. With exact products none is ever shortened. On eight random systems with noisy products, 11 products leave the same residual as 100, to two digits.

**Test.** `tests/optimizers/test_natural.py::test_each_parameter_takes_at_most_one_product`
