# `stop` does not reach a program of `open_run` that has no ranks

State: open

**Found by** independent testing of a record of requests under faults, by a model.

**How it showed.** `stop` succeeded between two points, after the run had given up its idle ranks. The program then got as many further steps as it asked for.

**Cause.** A job without a waiting point ends as `done`. `stop_at_rest` adds its receipt and leaves that state, while `_was_stopped` in `coordinator/proposals.py` looks for the state `stopped`.

**Fix.** None was tried yet. A receipt must say whether it is that of a stop, which is a new stored field. That would also end [false stops](record-open-run-stopped-by-nobody.md).

**Test.** `tests/open/test_life.py::test_a_stop_reaches_a_program_whose_idle_ranks_have_ended` is expected to fail. It runs on the virtual clock.
