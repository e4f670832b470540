# A test of damaged etcd members sometimes gave the operator's word too early

State: fixed

**Found by** repeated runs of `tests/storage/etcd`, by a model.

**How it showed.** `test_a_copy_of_a_damaged_database_misleads_neither_offline_reading_nor_the_repair[False]` waited in vain for the members to be alike.

**Cause.** The test created `sole-survivor` as soon as a member said that too few answer. A member also says that while the third is still starting. The sound member and
the copy then made a quorum, which spends the word, and the copy was rejected a moment later. The members waited for another word, and said so. The test passed only if the rejection
came before the sound member had noticed the quorum. A late third member and a late first audit made it fail.

**Fix.** The test waits until the member says so with all three heard. It passes with both delays. A third case forces the early word: it is spent, does no harm, and a second one repairs the ledger.

**Test.** That one, in `tests/storage/etcd/test_damaged_members.py`.
