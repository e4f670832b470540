# An upgraded cluster in which a host had been replaced could fail to start

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** etcd still had the old host as a fourth member. After the upgrade two members started, where three were
needed, and the third waited for ever.

**Cause.** Earlier releases recorded no seat, so the supervisors took the number of members from the cluster file. The log
cannot tell, since its beginning may be gone.

**Fix.** A member that runs without a quorum records the list that etcd gives on its peer port, and the others then count by
that.

**Test.** `tests/storage/etcd/test_generations.py::test_members_of_an_early_release_that_recorded_no_seats_are_upgraded_to_three`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
