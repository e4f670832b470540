# A bit that flipped in amplitudes from another rank was committed as a step

State: fixed

**Found by** independent testing of the record of requests under faults, by a model.

**How it showed.** An exponent bit was flipped in the block that a rank had received for a term on a global qubit. The step was committed with an energy off by 5e-7, and no retry.

**Cause.** All checks on H psi were formed from what the kernels had computed from that copy, so they agreed.

**Fix.** The checksum of each copy is added to one word when it is made, and subtracted after its last use, on whichever rank. The words of all ranks must add up to zero after each request. This covers streamed blocks, the rows and panels that a sector borrows and their results, and the blocks and tiles that threads gather for an operator or a density matrix. The cost is in [the bug of the sums](ranks-derivative-sums-unchecked.md).

**Test.** `tests/rank/test_damage_on_several_ranks.py::test_damage_to_a_streamed_block_of_psi_is_detected` and `test_damage_to_what_a_sector_borrows_is_detected`, `tests/rank/test_damage.py::test_damage_to_a_block_that_a_thread_has_gathered_is_detected`
