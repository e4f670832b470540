# Gates that act on nothing

**Problem.** A brick wall such as `fabric` begins with gates on qubits that are all filled or all empty. They still
cost rotations, and hide from the planner that those qubits are unflipped.

**Choice.** A sector's planner leaves out a rotation whose conditions contradict the unflipped qubits. This holds at
any angles. Such a gate is the identity on all that earlier gates reach, so the adjoint sweep may skip it on lam too.
Doing it in the lowering would serve the full vector as well, but would change which counts and symmetries are found.
That was not built.

| `fabric` | Rotations before | After | Gain |
| --- | --- | --- | --- |
| 28 qubits, one rank | 1,794 | 1,740 | within the noise of 10% |
| 38 qubits, 16 ranks, projected | 1,782 | 1,674 | 1.42 to 1.34 TB, and 47.7 to 44.8 s |

**Only from 2^19 states.** We first did it in every sector. Over a thousand tests of plans and ranks kept their right
answers. But random gates on a basis state are often idle, so three tests lost the passes that they were written
for, and one runs a plan on another state than its start. A small sector gains nothing in return.

**Not in orbital rotations, where spins may be swapped.** Without its idle gates `lucj` got other stages, and sent 5 to 9% more. So plans that cut only the rows of a square sector keep them,
unless an idle gate flips both spins, which no orbital rotation does. At first we made no such exception. It takes `fabric-40` on 32 ranks from 21.5 to 19.5 vectors on the busiest link.
