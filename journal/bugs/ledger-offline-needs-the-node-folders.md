# `--offline` crashed for a user who may not enter the nodes' folders

State: fixed

**Found by** a model that read [the fix for restored folders](ledger-offline-serves-a-restored-folder.md).

**How it showed.** `PermissionError`, if the parent of the `data_folder` was closed to the user, though the ledger folder was not.

**Cause.** The search for the nodes' positions let that error through.

**Fix.** Such folders count as absent, as they do on any other machine. The cluster's own etcd cannot be read without them, so there the error names the folder and the cause.

**Test.** `tests/storage/test_closed_folders.py`.
