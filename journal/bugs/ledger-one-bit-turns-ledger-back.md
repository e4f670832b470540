# One flipped bit on one of three etcd members turned the ledger back

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After a bit flipped in a revision number of member 0's database, `history` gave 7 of 20 steps, and the cluster was called healthy. Later steps were confirmed by that member alone.

**Cause.** Raft replicates requests. Each member reads and compares in its own database, which has no checksums, and the ledger believed the first that answered.

**Fix.** With the cluster's own etcd, `storage/etcd/majority.py` accepts a value, an absence or a commit only when a majority of the members gives it alike. Answers that differ are read again at one revision. That revision must be the latest of a majority's: at the damaged member's own, all would agree on the old state. Values are compared by their hashes, so an intact copy is still found when two members have the same flipped bit in a value. A site's endpoints may be a load balancer, so they are asked as before.

The first version passed on the `succeeded` of its own checking read, and so confirmed every write. The tests of the logs caught that.

Cost: appending 72 kB to three members on one machine took 10.0, 9.6 and 10.5 ms before, and 19.0, 19.1 and 17.7 ms after (medians of 300, alternately, at load 10 on 32 cores). With one member damaged and another away, the ledger waits.

**Test.** `tests/storage/etcd/test_majority.py`
