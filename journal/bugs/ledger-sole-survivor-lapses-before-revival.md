# `sole-survivor` gave no quorum if a start took over 30 s

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** A dead host's name no longer resolved, which cost the joining etcd 30 s. Each generation lapsed just
before that, for ever.

**Cause.** A proposal's life was fixed, unlike the supervisor's other limits.

**Fix.** It doubles with every second generation that fails, up to 16 times its first length.

**Test.** `tests/storage/etcd/test_member.py::test_an_operators_word_works_though_a_start_outlasts_the_timeouts`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
