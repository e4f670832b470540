# A trained state on used qubits had a NaN gradient where an amplitude leaves zero

State: fixed

**Found by** review of the known limits, by a model.

**How it showed.** The inverse of `StatePrep([cos t, sin t])` had the gradient NaN at t = 0, for 2.

**Cause.** Such a state becomes Mottonen's unitary, whose angles come from the amplitudes' moduli and phases. Neither has a derivative at zero, and the unitary itself may jump there.

**Fix.** A zero's modulus is now the amplitude itself, turned by the phase that it has there. That follows the unitary on the side where it does not jump, and so gives the derivative of any result that has one, to any order.
A zero that becomes imaginary, or the second of two zeros under one rotation, makes the unitary jump on both sides. That derivative is refused with its cause.

Independent testing then found a slope that was off by 0.013 at amplitudes of 6e-17. An angle turns as fast as they are small, and magnifies its derivative's rounding. A turn over a million times as fast as the state now counts as a jump.

We considered a smooth unitary with the same first column for those cases. It would give a finite, wrong slope to any result that depends on the other columns.

**Test.** `tests/adapters/test_states_that_leave_zero.py`
