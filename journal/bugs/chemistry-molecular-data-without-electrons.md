# OpenFermion's molecule had no electrons

State: fixed

**Found by** independent testing of release 0.3.0, by a model.

**How it showed.** LiH had the exact energy +0.992 for -7.882.

**Cause.** OpenFermion counts no electrons in a geometry of text. It also rounds one away if the multiplicity does not fit.

**Fix.** Both are refused, unless `electrons=` is given.

**Test.** `tests/chemistry/test_refused_sources.py`
