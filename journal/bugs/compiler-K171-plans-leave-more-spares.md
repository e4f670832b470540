# A run that moves to many more ranks leaves some of them idle (K171)

State: open

**Found by** a model that compared the manual's promises with [the journal](../strips.md).

**How it showed.** A sector of 26 qubits that was planned for one rank can use 8. Further ranks are announced as spares, also in the run's analyses.

**Cause.** A shard must hold the plan's widest tile, and the tiles of strips and rotated bases hold all orbitals of one spin.

**Fix.** None. The tiles fix the order of the arithmetic, so cutting them finer would change a run's bits. Planning every run with narrow tiles would give up strips and rotated bases. `resume --replan` uses all ranks, and records that the rounding changes.

**Test.** `tests/compiler/test_lost_room.py::test_a_plan_of_26_qubits_for_one_rank_can_move_to_16` is expected to fail.
