# The next generation forgot which folders had not been read whole

State: fixed

**Found by** a model, which read the code and then reproduced it on real etcd. No release had this bug.

**How it showed.** After `sole-survivor` had passed over an unreadable folder, every later cold start waited for the word again. It then imported the readable part once more, so deleted runs returned. A folder with an unread run was removed if another cold start came before it had been set aside.

**Cause.** A generation inherited how far others were `imported`, but not which were `incomplete`. Only a late import checked whether the readable part was covered. A record that was damaged in the database counted as empty, though the folder's label has a copy. And a database that was read without its log claimed that log's last term, and so covered entries that it lacked.

**Fix.** `incomplete` is inherited, and such a generation holds up no start. A part that is covered is not imported again. The label stands in for a damaged record. A database counts with the term of its last applied entry.

**Test.** `tests/storage/etcd/test_unread_folders.py::test_a_folder_that_was_read_in_part_brings_no_deleted_run_back`, and four others in that file.
