# An evolution's audit blamed only sound machines

State: fixed

**Found by** independent testing of the audits' fixes, by a model.

**How it showed.** A faulty machine ran an evolution's start, and then handed its ranks over. The last audit rightly failed, but said that one of the two sound machines "computes wrongly, and should be drained".

**Cause.** The message named the machines of the last commit and of the audit. The digests that an evolution, a spectrum or a search repeats are those of its first machines.

**Fix.** For those kinds the message adds that it may have been a machine that has left. The entry does not record which, so it is not named.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_those_that_audit_a_leaver_s_start_are_not_the_only_suspects`
