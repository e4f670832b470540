# One start of 0.3.0 on an upgraded cluster raised a false alarm

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** 0.3.0 refused the ledger. The later release then said that confirmed steps were missing.

**Cause.** 0.3.0 took the generation's label for damaged, and replaced it. All such folders then had one name, so a second could pass for imported.

**Fix.** The name is taken from the `record` label, which 0.3.0 leaves alone.

**Test.** `tests/storage/etcd/test_generations.py::test_files_that_0_3_0_has_labelled_anew_keep_their_generation`.
