# A run does not take spare memory again that has come free

State: open

**Found by** independent testing of spot machines, by a model.

**How it showed.** A training gave memory to a small job, and stayed without it on the idle cluster. It sent 4% more in each step.

**Cause.** `_is_worth_new_ranks` in `coordinator/reservation.py` asks for a quarter of all that the run could use, which may be more than the machine has.

**Fix.** None was tried yet. Measure the gain against what the machine can give, and still restart rarely.

**Test.** `tests/open/test_spot.py::test_a_run_takes_three_times_its_spare_memory_however_much_it_could_use` is expected to fail.
