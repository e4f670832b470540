# The simulation's judge excused a change that a running run dropped

State: fixed

**Found by** an independent check of changed tests, by a model.

**How it showed.** A broken leader that drops a confirmed change of a running run passed seeds 16000 to 16011.

**Cause.** A refusal may bring back a run's earlier goal if the new one was only on trial. The judge also allowed that for a run that had ranks already.

**Fix.** Only a run that has had no ranks since it rested is excused. That leader now fails 4 of the 12 seeds, and the product passes seeds 0 to 1249.

**Test.** `tests/simulation/test_seeds.py`, with `tests/simulation/judge.py`.
