# On three ranks of a plan for four, the first machine is set aside for a slow link

State: fixed

**Found by** independent testing of ranks, by a model, on crowded cores. Release 0.4.0 has it too.

**How it showed.** A training of 20 qubits went on with three of four equal nodes. Whichever had rank 0 was said to have a link 2.3 to 4 times slower, and was set aside. On four ranks none was. No value was wrong.

**Cause.** Rank 0 held two shards of eight, and the others three each. It reached every exchange early, and its data waited for them: about 18 ns a byte outwards, and 6 inwards.
The leader allows for that by asking for slowness in both directions, but only where the times in exchange differ enough. On crowded cores the fuller ranks spend as long there, packing and sending.

**Fix.** Both directions are also asked of a machine whose ranks hold 15% more or less than the others', for their cores. In a replay of one recorded run, 219 proofs against a link became none.

**Cost.** On such a machine, a link that is slow in one direction only is not named.

**Test.** `tests/cluster/test_straggler_policy.py::test_a_rank_that_waits_for_fuller_ones_has_no_slow_link`
