# A command whose run had been taken over took it back

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** It woke after the second command had been interrupted, and trained on.

**Cause.** After a lost connection it submitted again, and asked only whether another command was alive.

**Fix.** It ends if it has lost `live.toml` and the run's latest request is not its own.

**Test.** `tests/cluster/test_following.py::test_a_command_that_was_replaced_does_not_take_its_run_back`
