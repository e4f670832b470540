# Giving the hosts' values without trusting the hosts' code

## Problem

The adapters passed PennyLane's device suite, yet twenty small programs gave a wrong number, NaN or a crash. All
had one cause. `default.qubit` and Qiskit's `Statevector` multiply matrices and let autodiff follow. We went through
the hosts' *other* paths: decompositions, shift rules, `sympify`, cached definitions. Few people run those on awkward
input, and they are singular at zeros, round at 1e-8, or go stale.

We found the rest by differential testing: about 150 operations and templates (plain, controlled, adjoint) and 40
measurements under autograd, JAX, `jit` and PyTorch, and about 90 Qiskit gates under nine modifiers with reassigned
parameters, and some thousands of random angle expressions.

**Wrong guess:** that the host's gradient is the oracle. `default.qubit` itself is wrong for `qml.evolve` of a sum
under autograd (-0.00014 for -0.00843), and for the variance of a trained `Hermitian`. The tests now compare with
eighth-order differences of its *values*.

## A trained state or matrix

| Option | Result |
| --- | --- |
| PennyLane's decomposition | NaN or 0 wherever an amplitude is zero, which is every state of fixed electron number and every gate at angle 0 |
| Linearise: a constant gate, and a zero-angle rotation for each Pauli string | Not built. First derivatives only, and it needs a stop-gradient that means something different in each interface |
| A Jacobian by complex entries from the device | Not built. Each interface has its own convention for complex cotangents |
| **Multiply by a fixed random unitary, decompose that, and undo it with a constant gate** | Chosen. The product has no zeros, so the angles are smooth, to any order and under `jit` |

For states we first wrote our own tree of controlled rotations. A step with 256 trained amplitudes took 0.156 s of
CPU where the old one took 0.118 s, since PennyLane builds controlled operations slowly. Mottonen's decomposition is
regular on the mixed vector and is less code, so we use it: 14% more function calls than before the fix. It takes
no batch, and a batch under a control was silently flattened until the differential test showed it.

Gates can express only unitary changes. For a state, scaling means by the squared norm restores the missing
direction. For a matrix it would take a further qubit in every such run, to serve only a gradient by the raw entries.
That gradient is refused instead. A matrix that leaves the unitary group by some other route gets the projected one.

## A fixed state

Mottonen's angles come from an arcsine, which loses half the digits near 1, so 1e-8 became 0. Qiskit's isometry
drifted 1.5e-11 from unitary at 12 qubits. Both now use one tree with `arctan2`. Its controls are only the forks on
an amplitude's path, so a sparse state is cheap. A dense one keeps its zero angles, so new data needs no new plan.

| Seconds a call, 4 ranks, busy machine | Before, first and third call | After |
| --- | --- | --- |
| 12 qubits, complex | 3.6, 1.8 | 7.0, 0.14 |
| 15 qubits, real | 21, 12 | 15, 0.42 |

## Variances without a patch

The patch was right, but it changed `default.qubit` for the whole process. The device now hands PennyLane its own
gradient transform, which shifts the means of A and A squared. Forming the variance in the first stage would have been
shorter, but PennyLane applies that stage's postprocessing to Jacobians when a transform is called by hand, which
is right only for linear functions. The price of no patch: `qml.gradients.param_shift(qnode)` asks no device and is
wrong again, so we export ours.

Purity had the same fault unnoticed: PennyLane shifts it as if it were linear in the state. It, the entropies and
trained observables are now functions of Pauli means, computed where autodiff can see them.

## Second derivatives

With `max_diff=1` PennyLane strips the outer tracer and returns 0. The device counts the distinct traces among the
numbers and raises the order itself. PyTorch shows its intent only in the backward pass, so there we can only refuse.
Under autograd, second derivatives of a tape with two measurements are 0 on any device, so such tapes are split.

## `PauliEvolutionGate`

Qiskit's simulator takes the exact exponential, and its hardware path a product formula. We had documented the second.

| Option | Why not |
| --- | --- |
| Keep the product formula, and warn | Swapping the estimator would still change the number |
| Exact when narrow, the product formula when wide | A circuit checked on 6 qubits would mean something else on 30 |
| A high-order formula run to rounding | Tens of thousands of gates by our estimate, and the count depends on the time, which is a parameter |
| **Exact, or refused with the way round** | Chosen for the primitives. `decompose()` means the same to both simulators |

`TrotterQRTE` builds its gate itself, so its users could not take that way round, and a chain of 9 spins was refused although Qiskit's simulator evolves it. Two things changed.
The primitives take `product_formulas=True`. And from 9 to 14 qubits, where that simulator ends, they use the high-order formula after all: the time is bound first, and
Suzuki's orders 4, 6 and 8 are tried on a random vector for an error of 1e-13. Eigenvectors would take about 260,000 gates on 9 qubits. For an Ising chain:

| Spins | Time | Gates | Error of the total Z |
| --- | --- | --- | --- |
| 9 | 0.05 | 866 | 2e-14 |
| 9 | 0.5 | 10,665 | 2e-13 |
| 12 | 2 | 72,150 | 6e-13 |
| 14 | 0.5 | 20,328 | 1e-13 |

`to_circuit` keeps the product formula, with a warning: it stands in for no simulator, and stored runs were made by it.

## Cost

Timings on the shared machine scattered by half, so we counted Python calls for one gradient, before and after.
`ladder-12` through PennyLane (936,126 and 935,956), `UCCSD` and parameter shifts are level, a three-gate circuit
rose from 3,506 to 3,822, and a fixed `AmplitudeEmbedding` fell to a quarter. Through Qiskit, each distinct expression is now
converted once, which pays for checking it against Qiskit's own binding.
