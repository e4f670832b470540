# The phase of an amplitude that leaves zero in second order had no slope

State: fixed

**Found by** independent testing of the connectors, by a model.

**How it showed.** The inverse of `StatePrep` of a state with the amplitude x² exp(ix) had the gradient 0 at x = 0, for -1. Release 0.4.0 gave NaN there, and
the same wrong value beside another trained parameter.

**Cause.** On used wires or inverted, PennyLane's preparation is a unitary that applies each amplitude's phase, however small the amplitude is.
The amplitudes x² and x² exp(ix) have one value and one slope at 0, which is all that autodiff gives the device, and their results have different slopes.

**Fix.** The slope cannot be known, so the derivative is refused. We first thought that this would hit every state with a constant zero, which looks the same. But the backward
pass shows whether the result depends on that phase, and a fidelity does not. Real states have no such phase. JAX's forward mode has no backward pass, so it refuses any exact zero of a complex state.

**Test.** `test_a_derivative_that_needs_the_phase_of_a_zero_is_refused` and the two after it, in `tests/adapters/test_states_that_leave_zero.py`

**Independent attempt**, by a model. Hessians were refused or right under all three libraries, and `torch.func` does not reach a device at all. Two faults under PyTorch are fixed.
`functional.jvp` still gave the wrong slope, since it differentiates a backward pass whose slopes are all zero. And the check crashed `jacobian(vectorize=True)`, even of a fidelity
(`test_pytorch_s_other_ways_refuse_just_the_same_derivatives`). JAX's forward mode stays refused for a fidelity too, and now names `jax.grad`. A second tape with the phase moved could tell,
but would double each compiled call, and still refuse `probs()[0]`, since that mode computes every output's tangent.
