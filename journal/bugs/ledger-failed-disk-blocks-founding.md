# A read-only disk held up every cold start

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** One member's ext4 failed, and another node was restarted. The cluster gave no answer, and `sole-survivor` did not help.

**Cause.** The supervisor synced its folder before each turn, so it never got as far as offering its files.

**Fix.** It goes on past that. A founder that waits for a member names it.

**Test.** `tests/storage/etcd/test_generations.py::test_a_member_whose_file_system_has_failed_holds_up_no_cold_start`.
