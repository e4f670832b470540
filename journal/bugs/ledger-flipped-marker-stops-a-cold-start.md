# A flipped bit in a marker made etcd's cold start wait for an operator

State: fixed

**Found by** a random history with delays and damage, which failed once. Its seed passed when it was played again, since real servers decide where keys lie and who logs last.

**How it showed.** After a power cut, five members did not settle in 150 s. Their folders gave "the databases differ, and nothing shows which is right", also with release 0.5.0. Four were sound, and the damaged one had one more entry.

**Cause.** The bit had hit the value of `copied`, a marker without a hash that no import reads. The four sound copies were no majority, since none was the newest.

**Wrong guess.** A new check of imports for lost last steps was suspected first. It reports nothing for those folders.

**Fix.** Only the ledger's own keys and the generation's record can be disputed. The folders of that history then open with no shortfall.

**Test.** `tests/storage/etcd/test_disputes.py`
