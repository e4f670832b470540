# `convert` failed under some profilers

State: fixed

**Found by** independent testing of the connectors, by a model. It was never released.

**How it showed.** It ended in an AssertionError under the standard library's `profile`, and was refused under `torch.profiler`.

**Cause.** It watches calls through the profile hook, so a profiler lost some calls and returns, and one in C could not be put back.

**Fix.** Under a profiler it takes the trace hook instead.

**Test.** `test_a_profiler_that_keeps_a_stack_sees_every_call_and_return` in `tests/adapters/test_shared_state.py`
