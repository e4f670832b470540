# A test of damaged etcd members failed when a snapshot fell due at its restart

State: fixed

**Found by** the whole test suite, at a load of about 80 on 32 cores.

**How it showed.** `test_a_copy_of_a_damaged_database_misleads_neither_offline_reading_nor_the_repair` waited in vain for the copy to be rejected.

**Cause.** The test takes a snapshot every 20 entries. One fell due just after the restart, so the sound member was far behind too. If it then came late, it rightly
refused to give up its database, and never ran to dispute the copy. Forcing both gave that refusal. Pausing the sound member to force the order only kept the others from starting.

**Fix.** The members restart with no snapshot due. With both forced, the copy is now rejected.

**Test.** That one, in `tests/storage/etcd/test_damaged_members.py`.
