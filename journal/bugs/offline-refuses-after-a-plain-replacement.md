# `--offline` refuses a data folder that still has a replaced member's folder

State: open

**Found by** an independent attempt to break [our fix](offline-read-the-members-of-an-undone-growth.md), by a model.

**How it showed.** A new member joined at the address of an old one, whose folder stayed. `--offline` refused, and spoke of a restore. No release had this bug.

**Cause.** Folders are paired by their members' addresses, and a restore of three members leaves such a pair too.

**Fix.** None was tried. The refusal stays, since the bug that it ends gave a wrong history, and it names both folders. The later of the two is level with the other members here, which could tell the cases apart.

**Test.** `tests/storage/etcd/test_abandoned_folders.py::test_a_member_that_was_replaced_under_another_name_is_passed_over`, which is expected to fail.
