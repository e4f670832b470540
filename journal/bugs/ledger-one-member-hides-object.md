# One etcd member hid a page of history, or a run's plan

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** With a bit flipped in a key of member 0's database, `history` said that steps 1 to 64 were lost, and `resume` asked for `--replan`.

**Cause.** An absent key passed the check for wholeness, so no other member was asked. Listings asked one member too.

**Fix.** All reads need a majority. [The other bug of this cause](ledger-one-bit-turns-ledger-back.md) has the design and its cost.

**Test.** `tests/storage/etcd/test_majority.py::test_a_member_that_has_turned_back_hides_nothing`
