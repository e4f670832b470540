# Output to a closed pipe or a full disk gave exit code 120

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** Python's own complaint followed, for six of six commands.

**Cause.** Short output was first written when the interpreter ended.

**Fix.** The command flushes it, exits 1 if that fails, and drops what cannot be written.

**Test.** `tests/cli/test_unwritable_output.py`
