# On spot machines, a training never got past an audit

State: fixed

**Found by** independent testing of the limits, by a model.

**How it showed.** With a loss every five steps, and no notice of them, a training stayed at step 100 as `running`. Nothing said why.

**Cause.** Each loss deferred a step to the audit, which repeated up to eight and recorded nothing until the last. A loss began the list anew, and a begun audit was never put off again.

**Fix.** Each repeated step is cleared by a write of its own. A loss puts the rest off, the run goes on, and the time so far counts against the 2%. No more than eight steps are deferred between two audits, even if some have been cleared. `status` shows an audit, and clients hear of one whose steps take `settle_s` or more. [The design](../audit-debts.md) has the measured share.

**Test.** `tests/simulation/test_audits.py`
