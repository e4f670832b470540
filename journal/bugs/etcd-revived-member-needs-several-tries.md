# Beside a member that hung, an empty one needed up to four tries to join the survivor

State: fixed

**Found by** `tests/storage/etcd/test_member.py::test_a_generation_is_founded_at_the_first_try_beside_a_member_that_hangs`, which failed in two of four runs on a busy machine.

**How it showed.** After `sole-survivor` both members were restarted for serving nothing, or the empty one ended with "incompatible with current running cluster". No step was lost.

**Cause.** [The time for a silent peer](record-sole-survivor-loops-beside-hung-members.md) was not added to the time after which a member counts as hung.
With that mended, one run in six still failed. The likely cause is that the empty member started before the survivor had read the cluster's version from its log.

**Fix.** Until a quorum exists, a member that has just started gets that time too. The empty one waits up to 10 s for the survivor to name the version.

**Test.** That test, unchanged, and `tests/storage/etcd/test_member.py::test_losing_most_disks_needs_an_operators_word`.

**Later.** [Importing into a new generation](../ledger-generations.md) replaced this fix, and the tests named here replaced its own.
