# A run failed for good when the state that it reads lost its files

State: fixed

**Found by** [the independent record](../record-0.5.0.md), on a ledger folder with no shard folder. 17 calls failed, and no value was wrong.

**How it showed.** Two lost disks held both copies of a state of `exact`. Every run that read it, as a start or in a fidelity, ended as failed and asked for `verify --repair`.
It did so even while that state was being computed again. A request in the same position got its answer.

**Cause.** Runs had a path of their own, which could copy files but not compute them. A run holds its slots through failures, so it could not simply wait for a repair that needs them.
A test even asked for the error, though the promise is that a lost machine costs only time.

**Fix.** The run gives its room up, is queued, and waits for the same repair as a request, at its own priority. After three repairs without a step it fails. A new leader first reads the whole queue, which may hold that repair.

**The first fix could deadlock,** as an independent attempt found. The run withdrew its claim as a refused one does. Any change of the machines wakes such a claim, and no later run is admitted until it is sized, not even the repair.
The claim now has a state of its own, which nothing wakes.

**Test.** `tests/cluster/test_lost_targets.py`, with a run that takes every slot, and a lost leader, a stop or a new machine during the repair.
