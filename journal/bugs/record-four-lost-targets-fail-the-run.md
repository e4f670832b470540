# A run with four stored targets failed after one loss of machines

State: fixed

**Found by** the independent record of 0.5.0's clients, by a model.

**How it showed.** Three of the four states were computed again. The run then failed, and said that the fourth had been too.

**Cause.** Targets were repaired one at a time, and the limit of three repairs counted all of a step's together.

**Fix.** All lost targets are found in one pass and repaired in turn. The limit counts for each state.

**Test.** `test_a_run_has_four_lost_targets_computed_again` in `tests/cluster/test_sources.py`.
