# A growth that is undone by a restore, and made again, discards the steps since the restore

State: fixed

**Found by** an independent attempt to break [our fix](ledger-lone-snapshot-displaced-the-grown-ledger.md), by a model.

**How it showed.** etcd grew from one member to three, and went back to the first one's backup, which confirmed a new run. It then grew again onto the two machines,
which still had their old folders. They started from those, and the first member joined anew. The new run was gone, with no warning. Its files are in `etcd/superseded`.

**Cause.** A restored member goes on in its generation, so nothing marks the fork. If its log ends at an earlier term and index than the others', it looks like their past.

**Fix.** Every start without a quorum [founds a generation](../ledger-generations.md), so the restored member and the abandoned ones are in different ones. The growth imports both.

For 0.3.0 we wrote a fix in which a lone member that starts from a copy begins a new generation, and all wait if a grown cluster's files do not come from it. The cluster then waited instead of
losing the run, and the tests of etcd, backups and rollbacks passed. We left it out: it changes every restore of a lone member, nobody had tried to break it, and such attempts
found regressions in both etcd fixes before it. It also misses a virtual machine's snapshot.

**Test.** `tests/storage/etcd/test_old_folders.py::test_a_second_growth_onto_the_old_folders_keeps_the_steps_since_the_restore`.
