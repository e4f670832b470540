# A member that lost every vote was neither named nor mended

State: fixed

**Found by** independent testing of the storage, by a model.

**How it showed.** One member's database had a flipped bit, and the status said healthy. When another machine was
lost, the two that were left differed, and the run stood still.

**Cause.** Reads by majority passed over the member, and nothing rebuilt it.

**Fix.** [The supervisors compare their databases](ledger-damage-spreads-to-new-members.md), and the outvoted member
joins anew within seconds.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_running_member_that_falls_out_of_step_is_outvoted`. At first it
failed in 2 of 14 runs, because the flipped bit was not served. Waiting for the file to rest did not end that. The bit was
in the file, and etcd still had the value in memory. A further write drives it out, and the test checks that the damage took.
