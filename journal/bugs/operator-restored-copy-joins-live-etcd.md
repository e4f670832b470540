# A restored backup joined the live etcd cluster

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A copy with other ports and the same secret showed the original's newer runs, and its `delete`
removed one of them.

**Cause.** etcd calls the peers whose addresses it has stored, and certificates depended only on the secret and the
generation.

**Fix.** The peer key covers the cluster file's peer addresses. A member records its own address, and its files run
nowhere else, unless it is alone. The copy waits and says why. The cost: addresses change only while all coordinators
are stopped, and this release's members do not talk to an earlier one's.

**Test.** `tests/storage/etcd/test_identity.py::test_a_copy_at_other_addresses_goes_on_by_itself_beside_its_original`. The test of
the peer port's certificates in `test_access.py` now uses the peer key.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
