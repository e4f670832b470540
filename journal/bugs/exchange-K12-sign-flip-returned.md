# A sign that flips in memory while the circuit is applied is missed unless a gradient follows

State: open

**Found by** independent testing of the ranks and their exchange, by a model.

**How it showed.** The sign bit of one amplitude was flipped during `simulate`. Amplitudes were off by 1e-5, with no retry.

**Cause.** Flipping a sign is a unitary operation, and without the adjoint sweep only the norm checks the circuit.

**Fix.** None. Any check must know something that a unitary change breaks. A linear checksum has to be carried through every gate, which is a second vector and a second sweep. Digests between passes cover only the gaps, while nearly all the time is spent inside passes. Asking for the gradient detects it, as does memory with error correction.

**Test.** `tests/rank/test_damage.py::test_a_sign_that_flips_in_a_forward_sweep_alone_is_detected`, which is expected to fail.
