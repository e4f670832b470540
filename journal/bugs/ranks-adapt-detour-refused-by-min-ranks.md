# The test of a new machine between two rounds was refused by `--min-ranks`

State: fixed

**Found by** independent testing of the fixes to the ranks, by a model.

**How it showed.** An ADAPT-VQE run whose plan used 4 ranks, with `--min-ranks 8`, crashed as a round began. It was then refused on 16 healthy slots. No release had this.

**Cause.** The [launch with the last round's plan](training-new-machine-unproven-between-rounds.md) asked for the ranks that were in use, without the spares that count towards the least.

**Fix.** It asks for at least `--min-ranks`.

**Test.** `tests/cluster/test_damaged_memory.py::test_a_round_begins_although_the_plan_uses_fewer_ranks_than_the_least`
