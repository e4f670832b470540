# Ctrl-C during an import printed a `TypeError`

State: fixed

**Found by** the fault trial `guard/interruptions`.

**How it showed.** Once, a command ended with "expected a message argument", inside SciPy's import of an optional module.

**Cause.** By the traceback, the signal came while Python was wording an `ImportError`, and its native code raised another error in place of the handler's. Only a *dropped* interruption was provided for.

**Fix.** After a stop signal, an unexpected error ends the command as an interruption.

**Test.** `tests/cli/test_signals.py::test_an_error_that_takes_the_place_of_an_interruption_prints_no_traceback`. The trial is unchanged.
