# `--offline` refuses a data folder that still has a replaced member's folder

State: fixed

**Found by** an independent attempt to break [our fix](offline-read-the-members-of-an-undone-growth.md), by a model.

**How it showed.** A new member joined at the address of an old one, whose folder stayed. `--offline` refused, and spoke of a restore. No release had this bug.

**Cause.** Folders are paired by their members' addresses, and a restore of three members leaves such a pair too.

**Fix.** Folders are no longer judged by their inodes. One that another [contains](../ledger-import.md) is passed over, since nothing in it is missing from the answer.

**Test.** `tests/storage/etcd/test_abandoned_folders.py::test_a_member_that_was_replaced_under_another_name_is_passed_over`.
