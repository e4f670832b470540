# `verify --repair` left a damaged newest entry in place

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** After one flipped bit in the newest entry of a finished run, the repair exited 1 and the file stayed.

**Cause.** A repair counted on its own writes to push damaged entries out. Without work for ranks it made two, and three are kept.

**Fix.** `restore_copies` writes entries until no damaged one is kept.

**Test.** `tests/storage/test_damage.py::test_a_repair_replaces_each_kept_entry`
