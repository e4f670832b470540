# An etcd member that aborted on its damaged database was restarted for ever

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** After a flipped bit in a key of its database, one member served, aborted when that key was read, and was
restarted 96 times in 90 s. When another machine was lost, the ledger waited. It showed in one of two runs.

**Cause.** [Our fix](ledger-aborted-member-waits-for-the-missing.md) restarted any member that had served at once, however often.

**Fix.** From its second abort on it joins as a new member, if the others have a quorum without it. Otherwise it restarts as before.
The limit doubles each time, so that a cause outside the files does not fill the disk with old ones.

**Test.** `tests/storage/etcd/test_member.py::test_a_member_that_keeps_aborting_joins_anew_but_only_beside_a_quorum`.
