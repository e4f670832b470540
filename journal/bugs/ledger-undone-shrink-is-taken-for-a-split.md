# Going back to five members after a shrink can be taken for a split, and waits

State: fixed

**Found by** an independent attempt to break [our fix](ledger-lone-snapshot-displaced-the-grown-ledger.md), by a model. It is a regression of that fix.

**How it showed.** As etcd shrank from five to three, one of the three died before it had recorded the new list. The others went on. With all five back on their old folders, the cluster waited for the operator.

**Cause.** The files list 3, 3, 5, 5 and 5 members, and a list of three has the latest log. Two members that were rolled back to before a growth, and then led, report the same.

**Fix.** A shrink [founds a generation](../ledger-generations.md), which records how far it has imported the old one. The three old folders are covered by that. In a real split they would not be, and both sides would be imported.

**Test.** `tests/storage/etcd/test_old_folders.py::test_an_undone_shrink_with_a_third_old_member_goes_on_by_itself`.
