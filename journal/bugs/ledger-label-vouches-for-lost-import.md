# A label vouched for an import that a damaged log had lost

State: fixed

**Found by** a model, which read the code and then reproduced it on real etcd. No release had this bug.

**How it showed.** A lone member lost power just after a cold start, before its database held the import, and its log had a flipped byte. The next start served an empty ledger, and counted the earlier, sound folder as imported.

**Cause.** A record that the database lacks is taken from the folder's label, if the copy was read to the end of its log. For a damaged log that is only the end of what can be read.

**Fix.** The label of a damaged folder covers nothing, so the earlier folder is imported again.
`--offline` and `cluster import` had their own way to find the record, and kept the bug: `--offline` said that there was no run. All now share `StoredHistory`.

**Test.** `tests/storage/etcd/test_unread_folders.py::test_a_label_does_not_vouch_for_an_import_that_a_damaged_log_has_lost`.
