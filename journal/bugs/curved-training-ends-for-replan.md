# An ordinary training with products of parameters ended and asked for `--replan`

State: fixed

**Found by** independent testing of the error budget, by a model. No release had it.

**How it showed.** Adam trained 32 angles `s * t` from small `t`, between quarter turns of 14 digits, under a chain of eight spins. After a few steps the run ended. 0.5.0 took all 100.

**Cause.** A run took the usual plan if that held at its very first point. The proven budget lets the slopes of this plan add up to about 3, where 0.5.0 allowed hundreds for each.

**Fix.** A run takes that plan only if it also holds at 16 times each slope plus 16. Otherwise it is planned strictly, which no point outgrows. Single requests choose as before.
Planning every such run strictly would also take the fitted weights from those with exact circuits.

**Cost.** Such a run loses a sector that only the removal gave, from its start. A slope that outgrows even this room still ends the run.

**Test.** `tests/api/test_curved_training.py`
