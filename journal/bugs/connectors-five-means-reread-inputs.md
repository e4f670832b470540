# Gradients were taken at inputs that had changed since the call

State: fixed

**Found by** independent testing of the PennyLane and Qiskit adapters, by a model.

**How it showed.** A loss that advanced a time in place between calls had the right value, and the gradient -0.51 for -5.21.

**Cause.** With five or more means, and with parameter shifts, the backward pass reads the tape again, and the tape held the caller's
arrays.

**Fix.** Preprocessing copies every array and tensor of the gates and observables.

**Test.** `tests/adapters/test_changed_inputs.py::test_buffers_that_are_refilled_before_the_backward_pass`
