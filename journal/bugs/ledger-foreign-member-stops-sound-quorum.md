# A waiting member of another ledger made the sound ones stop

State: fixed

**Found by** independent testing of the ledger's fixes, by a model.

**How it showed.** One member waited with another ledger's files. A short pause of a second then stopped both running
members until an operator acted.

**Cause.** With two ledgers in sight and no quorum at that instant, there was no generation to run, and that was taken
for another generation. The ledgers' identities had brought this in.

**Fix.** A running member stops only for a quorum or an operator's choice of another ledger.

**Test.** `tests/storage/etcd/test_rejoin.py::test_the_disk_of_another_ledger_waits_unless_it_is_to_be_merged`

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
