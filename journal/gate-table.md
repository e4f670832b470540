# One gate table, with two descriptions of each gate

## Problem

The engine should know few operations, but a reference that shares its decompositions would share
their mistakes, and a wrong global phase or Jordan-Wigner sign shows in no norm.

## Choice

Each row has a NumPy matrix from the textbook formula, and a definition that ends in seven
primitives. The engine sees only definitions, and the reference only matrices. A test compares them
for every row under random controls and inverses, and the matrices with Qiskit's and PennyLane's.

- Phase gates are `gphase` under controls, so `p`, `s`, `t` and `cp` are one kind of operation.
- An excitation is CX gates round one controlled Y rotation, not eight Pauli rotations. It stays
  real, and one rotation carries its parameter.
- A dense unitary on three to six qubits is factored into controlled one-qubit gates, in Gray-code
  order, so the kernels need no wide dense gate.
- The reference differentiates matrices by a four-term shift rule, and angles by a complex step.
  Both are exact, and neither uses the engine's generators or its tape.

## What we changed

At first a controlled gate passed its controls to every part of its definition. That is right, but
it turned an excitation's CX frame into Toffoli gates, which hid the excitation from lowering. The
frame now stays uncontrolled.

A user's matrix may be 1e-11 from unitary. A hundred uses would move the norm by more than the ranks'
damage check allows, so each gets one Newton-Schulz step.

## Sines that are the same everywhere

Range reduction multiplies by 2/pi in 24-bit integer digits, for every argument above pi/4. The usual
short path for small arguments was left out: this one costs 48 ns an angle, 0.2 ms for 4,000, and
there is only one path to trust. The polynomials are plain Taylor series, a few terms longer than
fitted ones, so there are no magic coefficients. Tests hold sin and cos within one unit in the last
place of the platform's over all exponents, and pin a hash of the bits.
