# Some inputs were changed or passed over in silence

State: fixed

**Found by** review of the promises about inputs, by a model.

**How it showed.** Unknown and repeated keys of an FCIDUMP, a first `0` of a parameter file, a state or matrix that was off by up to 1e-5,
and integrals or determinants that differed from a run's by under 1e-7 gave no word. `fix_spin_(shift=0)` fixed the spin. A PySCF model in
units of 1e-15 lost all its integrals.

**Cause.** Each was a documented tolerance, against the promise that nothing is changed in silence.

**Fix.** The shift is obeyed, and the threshold for PySCF's noise is also relative. Unknown and repeated keys are refused. The others are still accepted, since programs that
follow the manual depend on them, and each now has a warning. Terms that a plan or `FciSolver` leaves out were left alone: the former are
bounded by 3.2e-12, and the latter change no energy or gradient.

**Test.** `tests/api/test_nothing_in_silence.py`
