# A point that was added to a sweep took the first point's run

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** The old point was trained anew under another name, and the new one failed with "started with other inputs".

**Cause.** A point claimed its own run only if another of its names existed too. The sweep also accepted terms within 1e-7, which `train` then
refused.

**Fix.** No point takes a run that holds the point whose own name it has, and the sweep compares systems as `solve` does.

**Test.** `test_an_added_point_leaves_the_first_its_run` in `tests/api/test_sameness.py`
