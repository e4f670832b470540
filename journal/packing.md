# A width for each value on a grid

**Problem.** A plan may round psi and lam to a grid, which leaves a double 35 to 50 bits of content. The wire must drop the rest with no loss, at a small part of the 7 ns that the transport spends on a double.
[The packer](../docs/internals/exchange.md#the-packer) does so, and keeps [shared exponents](narrowing.md) for values that are not rounded.
