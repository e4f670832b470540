# OpenFermion's molecule had no electrons

State: fixed

**Found by** independent testing of release 0.3.0, by a model.

**How it showed.** LiH had the exact energy +0.992 for -7.882.

**Cause.** OpenFermion counts no electrons in a geometry of text. It also rounds one away if the multiplicity does not fit, and counts those of a frozen core or a core potential.

**Fix.** All are refused, unless `electrons=` is given. A counted core is noticed if `hf_energy` is that of fewer electrons. Without one, NaH in LANL2DZ still gave +5.39 for -0.73, so it is also noticed if no orbital is as deep as the heaviest atom's 1s.

**Test.** `tests/chemistry/test_refused_sources.py`
