# A lost file of the start made an evolution give up its own intact save

State: fixed

**Found by** the independent record of 0.5.0's clients, by a model.

**How it showed.** One file of the search that an evolution had started from was removed. After the search had computed it again, the evolution repeated every step from time 0, and reported its own state as damaged.

**Cause.** Any file that ranks could not load was taken for one of the run's own.

**Fix.** After such a failure the leader first reads the files of the run's starts and targets. If one is wrong, the run's own are not suspected.

**Test.** `test_an_evolution_keeps_its_own_save_each_time_that_its_start_is_lost` in `tests/cluster/test_sources.py`.
