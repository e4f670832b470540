# A repeated `exact` ignored another `--warm-start`

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** Its early estimate was the old start's, -1.8332 for -1.8942.

**Cause.** The option was read only for a new run.

**Fix.** The start's circuit and parameters are compared, unless its run is gone. A search does not store that run's name.

**Test.** `test_a_search_is_refused_for_another_warm_start` in `tests/api/test_sameness.py`
