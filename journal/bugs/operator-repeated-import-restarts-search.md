# A repeated `cluster import` made a running search start over

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The old cluster was further than the new one, and the copy took half a minute. The new cluster found the imported vectors missing, and computed all 856 steps again.

**Cause.** The entry was committed first, and its files were copied afterwards.

**Fix.** Files come first. The run that is still going on would prune them as leftovers of an earlier epoch, so they are named for an epoch at least 1,000 ahead, to which the new entry jumps. If they cannot all be copied, a run that goes on from its vectors keeps its own, and the command fails.

**Test.** `test_a_run_that_goes_on_does_not_prune_the_files_that_come_for_it`, `test_saved_vectors_do_not_give_way_to_missing_ones` and `test_an_import_may_be_killed_at_each_write` in `tests/cluster/test_moving.py`.

The script that first showed this can no longer tell. While the files are copied, its new cluster makes the 700 steps that it lacked, and the import then rightly changes nothing. With a lead of 4,000 steps instead, the run is advanced and goes on from the imported vectors.
The files of an import that was overtaken are removed.
