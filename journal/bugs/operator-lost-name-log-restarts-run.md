# A run whose name's log was gone started again at step 1

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The six files in `RUN/log` went missing beside a whole `RUN/run-ID`. `status` said that there was no run, and `train` made a new one and exited 0.

**Cause.** An empty log was read as a free name. Every `run-ID` without a name was taken for an interrupted creation.

**Fix.** A run gets its second entry only after it has the name, so `load_name` takes a `run-ID` with such an entry for the name's run. That also covers a name's log that was turned back. `verify` names the loss, and a repair writes the name again. Two such runs, or the objects of a format 1 or 2 run without its log, are refused. While writing this we saw that a repeated creation would have removed the recovered run as its own remnant, and guarded that too. Independent testing of the fix then lost both folders called `log`, which still looked like an interrupted creation. A creation now gives the name an entry first, so that case is refused too. It also found that a user's own folders, such as `run-1`, were taken for lost runs; only an identity's name counts now. Looking up a free name costs two more reads.

**Test.** `tests/storage/test_damage.py::test_a_run_whose_name_has_lost_its_log_is_found_and_named_again`, and the six after it.
