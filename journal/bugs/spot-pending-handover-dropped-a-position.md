# A handover that was pending as a proof ended dropped the saved position in silence

State: fixed

**Found by** an independent record of clients under faults, by a model, which read the code.

**How it showed.** In the leader's simulation, with that order forced, the step began again without its position, and no notice said so. No value was wrong.

**Cause.** Ranks load a position only between two requests. A pause that has missed one request waits for the next, so the position was skipped.

**Fix.** A notice now says so, as for every other position that is not used. We first started the ranks again, so that they could load it.
But the spare then needs another proof, which takes about a step, and a position holds less than that.

**Test.** `tests/simulation/test_long_steps.py::test_a_handover_that_is_pending_as_a_proof_ends_says_what_it_costs`
