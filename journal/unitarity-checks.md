# Checking that a trained matrix stays unitary

## The problem

The PennyLane device turns a traced matrix into gates, whose angles follow only the unitary part of a change.
A check in the forward pass [refused other changes](bugs/connectors-k6-projected-matrix-gradient.md), but only where it saw the derivative.
`jax.grad(jax.jit(f))` gave 0.110 for 0.155, in silence.

## Options

| Option | Outcome |
| --- | --- |
| Compute the missing part | Not built. It is the mean of an anticommutator, which takes a further qubit for every compiled matrix, whether or not it ever leaves the unitaries |
| Refuse every such derivative | Not built. It would also refuse `SpecialUnitary`, `evolve` and `BlockEncode`, whose gradients were right |
| Test the tangent when the derivative comes | Cannot work in backward mode, where a tangent has no value and only linear steps may touch it |
| Differentiate JAX's own record of how the matrix was made | Chosen |

## How each route is checked

- **From outside `jit`, `scan`, `cond` and `checkpoint`.** The recorded steps from the function's inputs to U†U are a function themselves.
  A `custom_jvp` on those inputs learns which of them are differentiated, takes the slope by those, and hands it to a callback. Its rule sets the same trap for the next order.
  So a fixed matrix may still be an argument.
- **`custom_vjp`.** The old check ran the recorded tangents forwards, and such a function has no forward rule. They are now transposed, which runs the user's own backward rule.
- **A custom function of PyTorch.** Its backward pass may have effects, as a re-entrant checkpoint's has, so it is not called. Its outputs count as free variables.
- **Higher orders under PyTorch.** A hook checks the next order whenever a backward pass builds a graph, so a plain gradient no longer pays for the second.
  The check runs in another thread, since nodes that are called within a backward pass compute only what that pass needs.

Two things failed on the way. JAX forgets a record's constants when it ends, so they are copied at once.
And the trap's value has to read all its inputs, or `vmap` batches its rule but not the value.

## What it costs

A matrix that does stay unitary is refused if it is built before the boundary: passed into `jit` from outside, or returned by a custom function of PyTorch. The message says where to build it.

The first call of `jax.grad(jax.jit(f))` compiles more. These are single runs on one core of a busy machine, each with `default.qubit`'s call included:

| Gate | Before | After |
| --- | --- | --- |
| `qml.exp` | 2.4 s | 2.3 s |
| `QubitUnitary` from `expm` | 5.2 s | 6.6 s |
| `SpecialUnitary` | 3.9 s | 7.7 s |
| `BlockEncode` | 8.8 s | 11.3 s |

The check reads private fields of JAX's tracers, as the earlier one did. A second derivative from outside `scan` ends in JAX's own error for any gate, before and after.
