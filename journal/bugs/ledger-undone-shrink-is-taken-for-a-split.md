# Going back to five members after a shrink can be taken for a split, and waits

State: open

**Found by** an independent attempt to break [our fix](ledger-lone-snapshot-displaced-the-grown-ledger.md), by a model. It is a regression of that fix.

**How it showed.** As etcd shrank from five to three, one of the three died before it had recorded the new list. The others went on. With all five back on their old folders, the cluster waited for the operator.

**Cause.** The files list 3, 3, 5, 5 and 5 members, and a list of three has the latest log. Two members that were rolled back to before a growth, and then led, report the same.

**Fix.** None. To tell them apart, members would have to compare entries of their logs. The wait stays, since in the other case starting loses steps.
The message and the manual say which side to keep, and no step is lost that way.

**Test.** `tests/storage/etcd/test_old_folders.py::test_an_undone_shrink_with_a_third_old_member_is_not_taken_for_a_split`, which is expected to fail.
