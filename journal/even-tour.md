# Sending only the even half

## Problem

At 40 qubits on 32 machines a step of `uccsd` sent 11.3 vectors. Its doubles send only their even half, 4.6 vectors in both sweeps. The other 6.8 were dense: H's tour, and the two spin swaps that the singles need.
[Half storage](last-singles.md) takes the singles out of the sweeps, but its label rules out rotated bases, and its density matrices need a tour of their own. It was forecast 1.24 times slower.

## The design

The singles turn the integrals, as there. But the plain sector is stored, with zeros in its odd half. The exchange already leaves zeros out, and the strips already skip them, so nothing new moves data.
[The manual](../docs/internals/symmetry.md#the-even-tour) describes the passes.
