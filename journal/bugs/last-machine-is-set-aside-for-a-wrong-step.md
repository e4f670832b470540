# The only machine left is set aside for contradicting a wrong step of several others

State: open

**Found by** independent testing of the audits' fixes, by a model.

**How it shows.** Several machines, one of them faulty, commit steps and are all drained or lost. The one sound machine that is left contradicts them, is set aside for two minutes, and the run fails after 21 attempts. No wrong run ends as `done`, but no doubt is stored.

**Cause.** Only two wholly different groups make a doubt, and each contradiction counts against the machine.

**What was tried.** Nothing. Failing at once, [as after a lone author](lone-successor-is-set-aside.md), would end a large run that is down to one faulty machine for a moment. The retries should stay, without the quarantine.

**To avoid it,** add a machine and resume. Two that contradict the step alike put it in doubt.

**Test.** `tests/open/test_audits.py`: `test_the_one_successor_of_several_machines_is_not_set_aside_for_their_step`
