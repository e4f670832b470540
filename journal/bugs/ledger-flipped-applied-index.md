# A flipped applied index made a lagging copy the newest

State: fixed

**Found by** a model, which read the code and then reproduced it on real etcd. No release had this bug.

**How it showed.** One of three members lagged, and one bit of the applied index in its database was flipped. At the next cold start:

- A run whose deletion that member had missed came back.
- If the others had since held an election, the start waited for an operator, though two folders were sound.
- If the start went on without the sound member, that member's folder was removed unread when it returned, with three confirmed steps.

**Cause.** The applied index has no checksum. One beyond the log was believed, since a log can lose its end. It ranked the copies, and became the position in the generation's record.

**Fix.** The index is [checked against the log](ledger-lone-member-skips-entries.md). Where the log cannot tell, a database that claims more ranks last if another copy has as high a revision.
The record says how far the logs went, and sound folders and witnesses are compared with that. The claim covers only damaged folders.

Our first fix left two cases: the claim hid a rollback from the alarm, and a flipped laggard that returned late still brought deleted runs back.

Trusting only logs would skip a late folder whose log had really lost its end. Letting a majority of logs outvote the index would fail once one disk is lost.

**Test.** `tests/storage/etcd/test_applied_index.py`.
