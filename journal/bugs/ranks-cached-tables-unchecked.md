# Damage to tables that a rank builds on first use was missed

State: fixed

**Found by** a review of the checks for damaged memory, by a model.

**How it showed.** A sign was flipped in the cached start of the sweep. Later requests returned every amplitude negated, with no retry. Schedules, lists of strings and a sweep's sines were as open.

**Cause.** Only the tables that existed when the program was built had a seal.

**Fix.** Every cache of tables seals what it builds, and notes each use. A rank checks those that it used after each request, and the job server checks its own before it forks ranks. An evicted table is checked before it is freed. A sweep's sines and cosines are checked after the sweep.

**Test.** `tests/rank/test_damage.py::test_damage_to_a_table_that_was_built_on_first_use_is_detected`, `tests/rank/test_damage_on_several_ranks.py::test_every_cache_of_tables_that_a_rank_fills_is_checksummed`, `tests/numerics/test_checksums.py`
