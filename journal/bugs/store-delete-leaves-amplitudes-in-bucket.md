# `delete` succeeded and left the amplitudes in the bucket

State: fixed

**Found by** independent testing of the store, by a model.

**How it showed.** The bucket refused removals for 2 s. `delete` exited with 0, and the pieces stayed.

**Cause.** The agent answered as for a success, and the name was then tidied.

**Fix.** A removal is repeated as a read is, and its failure is reported. `delete` then asks up to three machines, and otherwise exits with 1 and keeps the name listed. The leader repeats each removal until a machine has carried it out.

**Test.** `test_a_deletion_that_leaves_amplitudes_says_so_and_can_be_repeated` in `tests/cluster/test_store_failures.py`
