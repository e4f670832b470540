# Ranks with many angles exceed the memory that admitted them

State: open

**Found by** independent testing of the limits, by a model.

**How it showed.** With 12,000 angles on 16 ranks and 768 MiB, the kernel killed ranks in every attempt.

**Cause.** A rank's own memory grows with the circuit, and `forecast/memory.py` has no term for that. Which structure grows is not known.

**Fix.** None was tried yet. Find that structure, and share it between ranks or count it.

**Test.** `tests/open/test_limits.py::test_ranks_with_many_angles_stay_within_their_reserve` is expected to fail. With 15,000 angles, four ranks take 127 MiB of a reserve of 48.
