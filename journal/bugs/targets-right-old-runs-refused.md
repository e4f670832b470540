# Right runs of 0.4.0 were refused

State: fixed

**Found by** independent testing of the fixes to targets, by a model.

**How it showed.** No release had these. A search for LiF at 50 Å was said to have too few symmetries, a training of CF at 30 Å another circuit, and three states of an FCIDUMP asked for `--irrep`.

**Cause.** The first was judged by the weight of the terms that leave its span, which count only in second order. The second was compared with the circuit of today's symmetries. The third met a refusal that is meant for new runs.

**Fix.** A search is refused only if mixed guesses lie below its states. A stored circuit may be that of the old symmetries, and a run that has begun keeps its reading of `ISYM`.

**Test.** `tests/api/test_asked_states.py::test_a_right_run_in_fewer_symmetries_goes_on`
