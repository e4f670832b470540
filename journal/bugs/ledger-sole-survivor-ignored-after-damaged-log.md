# A lone member with a damaged log asked for a file that did nothing

State: fixed

**Found by** independent testing of the ledger's fixes, by a model.

**How it showed.** After a bit flipped in its log, the only member asked for `sole-survivor`, and went on asking.
`--offline` failed too.

**Cause.** Its database was ahead of what was left of its log, so it could not start, but the advice was always the
same. The offline copy's log was not cut at the damage.

**Fix.** The advice is now to export the runs with `--offline` and restore a backup, and `--offline` reads all that the
database holds. The member still does not start. Filling the log with empty entries was considered, but a member that
joined later would replay those, and differ.

**Test.** `tests/storage/etcd/test_damaged_members.py::test_a_lone_member_with_a_damaged_log_names_a_way_out_that_works`
