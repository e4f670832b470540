# The same `train` failed once its warm start had been deleted

State: fixed

**Found by** independent testing of the comparison of runs, by a model.

**How it showed.** After a crash, `train --warm-start OLD` said that there is no run `OLD`. `solve` went on.

**Cause.** `train` computed its start again from the source, to compare it, and stored nothing about the source.

**Fix.** A new run's labels have the source's name and a hash of the given parameters. If the source is gone, those are compared. Runs of 0.4.0 lack them, and need `resume`.

**Test.** `test_the_same_training_goes_on_after_its_warm_start_was_deleted` in `tests/api/test_sameness.py`
