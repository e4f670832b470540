# A command could ignore its first SIGTERM or Ctrl-C

State: fixed

**Found by** the fault trial that signals a command while it starts, on a machine at a load of over 100.

**How it showed.** `train` went on for 18,000 steps after SIGTERM. Its handlers were back at their defaults, so ours had run. Nothing was printed.

**Cause.** The handler raises an exception wherever the main thread is, and something dropped it. Where is not known. Native code that clears an error during an import fits the moment and the silence.

**Fix.** A timer checks each second whether that exception still exists, and raises another if not. A clean-up that is under way holds the exception, so it is not disturbed.

**Test.** `tests/cli/test_signals.py::test_a_signal_is_not_lost_in_code_that_drops_exceptions`
