# A signal while a command's interpreter ended printed a traceback

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** The result was right, and a traceback followed it.

**Cause.** The handler that raises `Interrupted` stayed in place after the command.

**Fix.** After the command, a first signal does nothing, and a second still kills.

**Test.** `tests/cli/test_signals.py::test_a_signal_after_the_command_has_finished_prints_nothing`
