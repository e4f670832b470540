# A trained state on used qubits has a NaN gradient where an amplitude leaves zero

State: open

**Found by** review of the known limits, by a model.

**How it showed.** The inverse of `StatePrep([cos t, sin t])` has the gradient NaN at t = 0, for 2.

**Cause.** Such a state becomes Mottonen's unitary, whose angles come from the amplitudes' moduli and phases. Neither has a derivative at zero, and the unitary itself may jump there.

**Fix.** None. The NaN arises in the caller's automatic differentiation, after the device has returned, and the value there is right. Start from amplitudes that are not zero.

**Test.** `tests/adapters/test_states_that_leave_zero.py::test_the_inverse_of_a_trained_state` is expected to fail.
