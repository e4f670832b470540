# A handover inside a long stretch of `evolve` loses it

State: open

**Found by** independent testing of a record of requests under faults, by a model.

**How it showed.** The notice said "No work is lost". The successor finished the stretch, and new ranks then repeated everything since the last save.

**Cause.** `Procedure.own_rehearsal` takes a whole step's time in H for that of one application, so the rehearsal seems too long and is skipped. An untested machine cannot give its proof without overwriting the vectors.

**Fix.** None was tried yet. A step must record how often it applied H. The first step needs a forecast.

**Test.** `tests/open/test_spot.py::test_an_evolution_s_rehearsal_counts_as_one_application_of_h` is expected to fail. It checks that estimate.
