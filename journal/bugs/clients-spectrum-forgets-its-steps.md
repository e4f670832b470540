# A spectrum's length became 300 when `steps` was left out

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A run of 600 steps that was continued without `steps` ended `done` after 300.

**Cause.** The call and the commands put their default in before they looked for the run.

**Fix.** Without `steps`, an existing run keeps its stored length, which is in whole steps of the run.

**Test.** `tests/api/test_spectrum_lengths.py`. Without the fix, a run of 2 steps got 150.
