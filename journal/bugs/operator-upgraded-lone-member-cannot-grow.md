# A lone etcd member that was upgraded and grown to three at once never started

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** All three coordinators ran, and waited for more members with data, until `sole-survivor` was given. Nothing was lost.

**Cause.** Earlier releases recorded no list of etcd's members. Without one the cluster file's was assumed, so two disks with data were needed.

**Fix.** If there is no such record and the database lists just one member, that is the list. The log would not do, since etcd
removes its old segments.

**Test.** `tests/storage/etcd/test_generations.py::test_members_of_an_early_release_that_recorded_no_seats_are_upgraded_to_three`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
