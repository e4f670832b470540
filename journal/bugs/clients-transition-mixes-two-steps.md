# `overlap` and `transition` took their two states from different steps of one run

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** While a run trained, its overlap with itself was as low as 0.849.

**Cause.** Each side took a snapshot of its own. A warm start read its source in up to three places.

**Fix.** `snapshots_of` takes one for each run of a call. `Client.result` and `state_of` accept nothing else, so the type checker finds a second read.
A warm start is read once.

**Test.** `test_an_answer_belongs_to_one_step` in `tests/api/test_one_step.py`
