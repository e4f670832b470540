# `resume --replan` of a spectrum reported damage that never happened

State: fixed

**Found by** independent testing of the manual, as a user, by a model.

**How it showed.** Each recurrence was repeated twice in vain, and got the notice that is meant for a faulty machine.

**Cause.** The new plan's repetition was compared with the old plan's digests.

**Fix.** The record lists the recurrences of earlier plans, which begin again without a comparison.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_a_replanned_spectrum_reports_no_damage`
