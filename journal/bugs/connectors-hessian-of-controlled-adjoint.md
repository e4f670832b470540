# Second derivatives through `ctrl(adjoint(rotation))` were wrong

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A Hadamard test had the curvature -0.569 for -0.247.

**Cause.** PennyLane caches shifted circuits by a hash that takes this angle modulo 2 pi, where its period is 4 pi.

**Fix.** Every tape that leaves preprocessing has a hash of its own, so PennyLane's `cache` never answers for the device. The cost is that
equal circuits are run again.

**Test.** `tests/adapters/test_pennylane_derivatives.py::test_second_derivatives_of_a_controlled_inverse`
