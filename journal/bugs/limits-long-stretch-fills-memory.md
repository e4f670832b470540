# A rank's memory grows between two times of an evolution

State: open

**Found by** independent testing of the limits, by a model.

**How it showed.** Each application of H added about 10 KB, until a node killed a rank.

**Cause.** A stretch is one request. `Custody`'s values, `Replay`'s effects and `Timeline`'s phases are all kept until it ends.

**Fix.** None was tried yet. Drop what a finished segment of the series no longer needs, or cut a stretch into several requests with the same bits.

**Test.** `tests/open/test_limits.py::test_a_rank_s_memory_does_not_grow_with_the_length_of_a_stretch` is expected to fail.
