# A notice early in a stage saved no position, though earlier stages were at stake

State: fixed

**Found by** a model, which read the leader's rule after a simulation had saved nothing within a notice of 3 s. It is not known whether this was the cause there.

**How it showed.** In a test of that rule, a simulation had 610 s of work to lose and could save it in 20, but did not.

**Cause.** The leader weighed a save against the present request's work alone. A simulation or a search also loses what it has done since its vectors went to a shard folder, or everything if there is none.

**Fix.** That work counts too.

**Test.** `tests/cluster/test_checkpoint_saver.py`
