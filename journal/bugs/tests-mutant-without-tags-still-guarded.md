# The mutant that ignores a chunk's tag was sometimes not caught

State: fixed

**Found by** CI, where `test_a_broken_product_is_caught[sector-no-chunk-checksum]` failed.

**How it showed.** The checker found no broken promise in the mutant's record.

**Cause.** None was broken. The fault flips the last bit of a chunk, and which chunk depends on timing. Where that bit belongs to an amplitude, the
[state's checksum](exchange-K12-sign-flip-returned.md), which is newer than the mutant, catches the damage, and the step is rightly retried. It did so
for 6 of 20 faults on a sector, and 4 of 20 on the full vector. The first guess, a remap in which the rank sends nothing, was wrong.

**Fix.** The mutant lacks that checksum too, as the one that ignores damage in memory does. The trial and the checker are unchanged. With 60 faults
in a row on each storage, the checker reported every one, for both mutants.

**Test.** `tests/faults/test_trials.py::test_a_broken_product_is_caught`
