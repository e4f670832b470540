# The last leg's kept state spoilt a sector's finer splits

State: fixed

**Found by** two tests of the forecast, before any release.

**How it showed.** After one of 16 ranks was lost at 38 qubits, the fullest rank needed 11.9 GiB for 9.7. Shares no longer followed unequal cores.

**Cause.** To use a kept state, the tour's last stop follows the layout in which it began. On a split with more global bits than were planned, that made a bit global which the stop needs. Such a placement was priced at 44 s for 15, so the coarse and uneven one won.

**Fix.** The last stop follows that layout only on the planned split, or a coarser one. On a finer one, the last leg sends whole values unless the layouts happen to agree.

**Test.** `tests/forecast/test_fitting.py::test_shares_follow_the_cores` and `tests/forecast/test_sector_forecast.py::test_a_lost_rank_adds_little_memory_and_little_traffic`
