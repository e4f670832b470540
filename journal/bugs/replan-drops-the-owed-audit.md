# `resume --replan` dropped the audit that a run owed

State: fixed

**Found by** independent testing of jobs on a standing cluster, by a model.

**How it showed.** A training was stopped after some steps of a faulty machine, and replanned. It ended `done`, off by 2e-4.

**Cause.** The new plan has no digest to compare, and an audit without a proof was skipped in silence.

**Fix.** A replan names the old plan in the audit's record. The ranks go back to that plan and make its audit before the new one does any work. If the old plan cannot run, an `unaudited` notice names the steps.

**Test.** `tests/cluster/test_audit_table.py`, with the event `replan`. `tests/cluster/test_debts_and_doubts.py`: `test_a_replaced_plan_pays_its_audit_first`
