# The repair of a Green's function gave up its audit

State: fixed

**Found by** independent testing of the audits' fixes, by a model.

**How it showed.** `verify --repair` on two sound machines stored "step 4 is not audited: no machine could be given another's work to repeat" for a run that had passed its audit. A stopped run lost the audit that it did owe.

**Cause.** Such a repair changes plans, and a debt must end before that. A repair never asked for other seats, so the debt was waived.

**Fix.** The audit before a change of plan is made in a repair too.

**Test.** `tests/cluster/test_debts_and_doubts.py`: `test_a_repair_makes_the_audit_that_its_change_of_plan_needs`
