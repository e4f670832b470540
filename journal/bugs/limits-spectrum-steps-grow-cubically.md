# A spectrum's many operators blocked the leader for longer at each one

State: fixed

**Found by** independent testing of the limits, by a model.

**How it showed.** The leader computed 33 ms for an early momentum, and 560 ms for the 240th.

**Cause.** A save decoded the run's record for each stored vector, and each decoding copied the list of vectors for each recurrence.

**Fix.** A save finds the needed vectors once, and a decoding copies their list once. Each entry still carries the records of all vectors, so a step's cost still grows in proportion to them.

**Test.** `tests/api/test_spectrum_lengths.py::test_a_save_lists_the_other_vectors_only_a_few_times`. With 24 momenta, a save listed them 1,201 times.
