# After a power cut, a snapshot from before etcd grew led alone, and then displaced the real ledger

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** etcd had grown from one member to three, and had confirmed 50 steps. After a power cut the first machine came back from an older snapshot, with its
old cluster file, and led. When it was given the present file, the two sound members set their files aside and joined it. The run was gone.

**Cause.** There were three.

- Coordinators told [such a member](ledger-lone-snapshot-with-its-cluster-file-leads.md) only of members that served, and these had no quorum.
- If the grown file did not list it first, they called its supervisor under another number than it answers to, and told it nothing.
- Both sides have one generation, so their logs were compared by term and index alone. The stray one had got further, and its list of one member was taken for the present one.

**Fix.** Every member's log is passed on, and a supervisor that refuses its number is called as member 0 too. If the newest log lists so few members that it could have
gone on beside the others here, all wait until the operator has moved one side's folders away. Both sides may hold confirmed steps, so neither is chosen.

A stray member that was not reached can still lead. Its steps are then set aside if the others have a quorum or [the later log](ledger-second-growth-onto-old-folders.md).

**Test.** The first three in `tests/storage/etcd/test_old_folders.py`.
