# A repeated `export` made private files readable

State: fixed

**Found by** independent testing of the fix for full disks, by a model.

**How it showed.** A file of mode 0600 had 0644 afterwards.

**Cause.** That fix renames a new file over the old one.

**Fix.** The new file takes the old one's mode before it is written.

**Test.** `test_a_private_file_stays_private` in `tests/cli/test_export.py`
