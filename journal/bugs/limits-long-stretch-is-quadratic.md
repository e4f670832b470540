# A stretch of an evolution took time in the square of its length

State: fixed

**Found by** independent testing of the limits, by a model.

**How it showed.** With 60,000 repetitions between two times, each took 2.8 ms in place of 0.8.

**Cause.** `Timeline.enter` copied all earlier phases of the request.

**Fix.** It appends to a list. The thread that estimates progress takes a copy.

**Test.** `tests/cluster/test_progress.py::test_entering_a_phase_copies_none_of_the_earlier_ones` counts the bytes of one entry: 320,176 before the fix.
