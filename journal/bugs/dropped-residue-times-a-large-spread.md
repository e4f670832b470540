# A residue that the compiler drops can move an energy by more than 1e-10

State: open

**Found by** an independent reader of the grid's proof, a model. Release 0.4.1 gives the same value.

**How it showed.** A circuit opens with `ry(1.9e-11)` on an otherwise empty qubit. Under H = 8 X + Z, with X on that qubit, the energy is off by 1.5e-10. No grid is involved, and `--storage full` gives the same.

**Cause.** The lowering's budget of 2.1e-11 bounds the change of the state, whatever H is. The energy changes by up to twice that times the root of its variance.

**Not yet tried.** Scale the budget down by the weight of the terms that join the kept part to the dropped one. Scaling it by all of H could cost transpiled molecules their sector.
