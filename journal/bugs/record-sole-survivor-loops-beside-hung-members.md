# `sole-survivor` gave no quorum beside members that hung

State: fixed

**Found by** an independent record of clients' requests under faults, by a model.

**How it showed.** Two of five machines were paused, and one of the others had an empty disk. A new generation began every 35
s, and none had a quorum.

**Cause.** A joining etcd asks every peer in turn, and waits about 20 s for each that hangs. The proposal lapsed after 30 s.
[Doubling its life](ledger-sole-survivor-lapses-before-revival.md) got there only after several generations.

**Fix.** A proposal and a join each get 35 s more for every member that is missing.

**Test.** `tests/storage/etcd/test_member.py::test_a_generation_is_founded_at_the_first_try_beside_a_member_that_hangs`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
