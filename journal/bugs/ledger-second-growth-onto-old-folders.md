# A growth that is undone by a restore, and made again, discards the steps since the restore

State: open

**Found by** an independent attempt to break [our fix](ledger-lone-snapshot-displaced-the-grown-ledger.md), by a model.

**How it showed.** etcd grew from one member to three, and went back to the first one's backup, which confirmed a new run. It then grew again onto the two machines,
which still had their old folders. They started from those, and the first member joined anew. The new run was gone, with no warning. Its files are in `etcd/superseded`.

**Cause.** A restored member goes on in its generation, so nothing marks the fork. If its log ends at an earlier term and index than the others', it looks like their past.

**Fix.** None. The members wait if the restored log is the later one, but that does not cover this half. A start from restored files alone could begin a new generation,
which would shut the old folders out. That changes every restore, and there was no time to test it, so it was not tried. The guide now says to remove those folders.

**Test.** `tests/storage/etcd/test_old_folders.py::test_a_second_growth_onto_the_old_folders_keeps_the_steps_since_the_restore`, which is expected to fail.
