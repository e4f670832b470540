# Losses, the metric and a client's optimizer

A materials lab could not train anything but the energy, nor with its own optimizer. `overlap` had no gradient, which blocked deflation and fitting. A projector written as Pauli terms needs 2^n of them.
An optax loop around `evaluate` had no history, and changed its bits with the number of ranks. Differences of overlaps would have taken 100 minutes for a metric of 338 parameters.

## One way to fill lam

The adjoint sweep never cared what lam is. The question was where lam can be combined with other vectors.

| Option | Verdict |
| --- | --- |
| After H in the usual plan | H may have changed the basis, left terms to the adjoint, or cover half the state. Each target would have to follow all of that, and the variance needs H twice |
| Both circuits in one, with a switch, as `transition` has it | Every sweep of every step would pay for every target's gates |
| A target written to files first | An `evaluate` would write a whole state to disk |
| **The search's resting layout, with an adjoint sweep after it** | Chosen. Operators that repeat, checked trips and the loading of stored vectors were all there |

The price is the levers that such a plan lacks, and a few trips. For LUCJ on 24 qubits and four cores of a busy machine, a step of Adam took 0.16 to 0.18 s on the energy, 0.20 s with a fidelity, and 0.30 s with the variance.
The variance could keep ψ in a third vector. Computing it again costs a forward sweep, and keeps the rule that two vectors are enough.

## The metric needs a derivative of ψ

The textbook way is a tangent sweep, which carries ψ and its derivative through each gate. That is a new kernel for every kind of gate pass, and one more for each kind that follows.
It would cost about an adjoint sweep, or three forward ones (an estimate).

Differences need no kernel, and are usually dismissed as inaccurate. Here they need not be. In the gates' own angles the state has no frequency above half the sum of the slopes, so the step follows from the circuit and the error has a bound.
In the parameters it would not: an angle may be any function of them. Large angles must first be reduced, or their rounding swallows the step.

Against the product rule on 8 qubits, the formula of sixth order gave the whole metric to 1.4e-13. In 150 random problems every entry was within 1e-10.

Conjugate gradients tolerate a product's error in inverse proportion to the residual. So later products take four sweeps, then two, then one. With one, a product costs what the tangent sweep would.
The first margin let products be ten times coarser than that rule, on the guess that the bounds are loose. After 20 steps the parameters were then 3e-11 from the exact solve's, too near the promise. With a margin of 2 they are 9e-12 away.

On the same LUCJ, with 478 parameters, a product took 0.29 s at the default tolerance, and 0.17 s at 1e-3.

## A client's optimizer

| Option | Verdict |
| --- | --- |
| The client commits its optimizer's arrays | SciPy's `minimize` never shows its state |
| A job for each evaluation, as `simulate --run` has | Each would start ranks and write the ledger four times |
| The point in the run's goal | One more write for each evaluation |
| **The point in the leader's memory, and the answer in the commit** | Chosen. The client has the point, so it can always send it again |

Answers are a fourth series of the log, so import, repair and going back to an audit treat them as they treat steps. An entry carries up to a page of each series, and 64 gradients of 1,200 angles would be 600 kB in every write. So their pages are shorter. Only a hash of the point is kept.

`train` overlaps its commit with the next step, and a client's optimizer cannot. Timed in turn three times on that problem, an evaluation took 0.97, 1.07 and 1.04 times a step of `train` (`python -m benchmarks.own_training 12`).
On 32 quiet vCPUs, where a step takes 59 ms, it took 1.16, 1.07 and 1.12 times. The goal is 1.15.

A first version compared the losses of two requests by identity. So every step that was sent ahead was taken for another one, and each step failed once and then came out right. No test of values saw it. The tests now require runs without failures.
