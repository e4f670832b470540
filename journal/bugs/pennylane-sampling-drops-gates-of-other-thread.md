# Sampling dropped the gates of another thread's QNode

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** Counts were `0101` for `1011`, or all threads hung.

**Cause.** PennyLane's `stop_recording` swaps a list that all threads share, without a lock, and the device held it while it waited for the ranks.

**Fix.** Every use takes PennyLane's lock for recording, and the wait lies outside. PennyLane's own short uses remain, as for any device.

**Test.** `tests/adapters/test_shared_state.py::test_recording_stops_only_under_its_lock_and_not_during_a_wait`
