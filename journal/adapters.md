# Adapters: what a step costs through PennyLane and Qiskit

## Problem

A host hands over a new circuit object at every step. Planning takes longer than a step, so a plan must be
found again cheaply, and the goal was at most 1.2 times the native step at 24 qubits.

## Choices

**Plans are found by content.** The adapter converts the circuit at every call, and the connection hashes
it with the operator (a few milliseconds for 4,100 gates and 29,737 terms). A cache by object identity would
be quicker, but circuits are mutable, and it would then return the energy of an old circuit.

**A tape's numbers become parameters**, trainable or not, so changing data plans nothing. The exception is a
fixed multiple of pi/2, which stays a constant so that basis changes still fold away.

**The Jacobian comes with the energy.** PennyLane otherwise runs the circuit once for the value and again for
the gradient. Doing so always would make a plain call hold two vectors, so the device looks for a parameter
that is really being traced.

**Fermionic excitations pass natively.** We first let PennyLane decompose them. `qml.UCCSD` on 16 qubits then
became 52,586 gates with unrelated angles, complex and with no conserved charge, and a step took 11 s.
Written as one excitation between CZ gates, it lowers to 315 real operations and takes 0.06 s. Qiskit keeps
shared parameters, so its 52,586 gates lower to the same 315 unaided, after 0.15 s of conversion a call.

## What failed

- We refused the adjoint method whenever a coefficient was marked trainable. But `pennylane.numpy` marks every
  array so, and ordinary Hamiltonians were refused. Now only traced coefficients count, and they get parameter
  shifts. The unused slots hold NaN, not zero, so that a mistake cannot pass for a gradient.
- We sorted the wires of a device that declares none. `default.qubit` orders them by first use unless they
  are 0 to n-1, so `qml.state()` came out permuted. PennyLane's device suite passed regardless; a comparison
  with `default.qubit` found it.
- We took a controlled Qiskit gate for its base gate under controls. But `assign_parameters` rebinds only the
  controlled gate's own definition, so after replacing `a` by `2*a` the state was 0.04 off, with no error.
  The base is now used only if it is a standard gate, a matrix, or has no parameters.
- We left gradients of `var` to PennyLane's parameter shifts. They treat every observable but `Hermitian` and
  `Projector` as squaring to a constant, so a sum's gradient was 0.06 off. `default.qubit` hides that by
  using backpropagation. The adjoint method now takes them, with a second sweep for the square.

## Variances under parameter shifts

The adjoint method cannot take shots or `probs`, so the wrong rule still ran there.

| Option | Why not |
| --- | --- |
| Measure H and H squared in place of the variance | The square has terms by the square of their number. With shots the value changes too: it can be negative, and is noisy on an eigenstate |
| Derivatives by the device, with shifts of its own | It would repeat PennyLane's recipes for every gate, and second derivatives |
| Add sums to PennyLane's table of observables with a varying square | Landed first. The table goes by name, so powers of sums and products whose factors overlap stayed wrong in `qml.gradients.param_shift(qnode)`, which asks no device |
| **Replace the two functions that read that table** | Chosen. It reaches into PennyLane, but nothing else can mend that call, and they behave as before where they were right |

The patch was later removed: see [host-parity.md](host-parity.md).

The device also wraps each variance's observable in a `Moment`. Its square is never multiplied out, since the
mean of a square is the variance plus the squared mean, and its constant is taken off first: with a constant of
1e6 the shifts would otherwise subtract numbers near 1e12.

## Sparing PennyLane its walks

A profile of `ladder-24` showed six walks over the Hamiltonian's 29,737 terms a call, and `Controlled.wires`
merging two lists at every reading. The device's first transforms now pack runs of gates into one operation and
hide the terms. CPU seconds in the caller, with the ranks stubbed (least of 9):

| | Before | After | Creating the operations alone |
| --- | --- | --- | --- |
| `qml.Hamiltonian` | 0.53 | 0.36 | 0.08 to 0.11 |
| `FixedHamiltonian` | 0.29 | 0.13 | |

Four walks remain, all made by the QNode on the user's own tape. The garbage collector adds 0.14 to 0.25 s a
call on average, in full collections over the Hamiltonian's objects. We did not swap the class of the user's
Hamiltonian for one that caches its numbers, nor call `gc.freeze()`: a device should change neither. So the
goal of 1.2 is out of a device's reach for a step of 0.3 s, where creating the operations alone is a quarter of that.

## Each feature through each interface

`adapters/feature_cost.py` times a spin glass of 16 qubits on 2 ranks. The machine was busy, and for the first
column up to twice as slow.

| Seconds | Before | After | Cause |
| --- | --- | --- | --- |
| PennyLane, counts of a million shots | 5.9 | 0.10 | It makes a string of each shot. Results that need no order now come from a tally |
| PennyLane, gradient of a loss on 16 means | 2.2 | 0.18 | Sixteen plans overran the eight that are kept. Now one sweep takes their weighted sum |
| Qiskit, counts of a million shots | 1.9 | 0.26 | A Boolean for each bit, and then Qiskit's loop over the shots |
| PennyLane, an energy from 10,000 shots | 0.33 | 0.05 | Each basis was a new circuit, which restarts the ranks. Bases are now parameters |

The worst gaps left are a whole state of 22 qubits (3.3 s for a forward pass of 0.04 s, spent in copying 64 MB
from process to process), and the 1.4 to 3 s in which the command line starts.

## First measurements

CPU seconds in the calling process for one `ladder-24` gradient, with the ranks replaced by a stub (median of 7):

| Native | Qiskit | PennyLane, `FixedHamiltonian` | PennyLane, `qml.Hamiltonian` |
| --- | --- | --- | --- |
| 0.006 | 0.022 | 0.27 | 0.74 |

Every second or third PennyLane call takes about 0.6 s more. A profile puts about a sixth of the 0.27 s in
our device; the rest is PennyLane building 4,100 operations and tracing them. Of the further 0.47 s, nearly all
is PennyLane walking the Hamiltonian's terms for parameters, which `FixedHamiltonian` avoids. So Qiskit meets
the goal, and PennyLane meets it only where a native step takes over 1.4 s (or 3.7 s with its own Hamiltonian).

`benchmarks/adapter_cost.py` times whole steps in turns. On 16 oversubscribed cores, where the native step took 2.3 s
(1.6 to 6.5), the medians of 5 were 1.14 times that through Qiskit, and 1.56 and 1.62 through PennyLane. With
such scatter the CPU times above are the better guide.

`adapters/analysis_cost.py` times the analysis features, in units of one energy and gradient of `ladder`, on a
busy machine (best of 3):

| Feature | 16 qubits, 2 ranks | 26 qubits, 4 ranks |
| --- | --- | --- |
| 1,000 amplitudes, 100 largest, 1,000 shots or a marginal | 0.7 to 1.0 | 0.2 to 0.3 |
| 60,000 largest | 2.8 | 0.3 |
| 1,000,000 shots | 15 (0.7 s) | 0.4 |
| N, Sz and S^2 | 0.8 | 0.3 |
| With the energy | 0.9 | 1.1 |
| With the variance | 2.0 | 1.3 |
| With density matrices | 1.2 | 1.3 |

The variance first cost 6 steps at 16 qubits, because it was a second problem and each switch restarts the
ranks. It now shares one plan with the rest.

## Circuits for hardware

`to_qiskit` renumbers the spin orbitals and leaves out rotations that meet two filled or two empty ones. These are CZ gates and two-qubit depth, after Qiskit's level 3, for two random layers of LUCJ on 12 orbitals with 5+5 electrons.

| Circuit | All to all | Heavy hex |
| --- | --- | --- |
| Interleaved | 2,028, depth 639 | 3,163, depth 998 |
| Blocked | 804, depth 128 | 1,008, depth 230 |
| ffsim's own | 766, depth 81 | 960, depth 126 |

ffsim prepares the first determinant in fewer rotations, and lays the others like bricks where ours form a triangle. Matching it would mean decomposing each orbital rotation again, which was not built.
