# After a brief I/O error, `cluster status` kept calling a finished run failed

State: fixed

**Found by** independent testing of the fixes to storage and input files, by a model.

**How it showed.** The listing stayed wrong while `status` said done. No release had this.

**Cause.** The verdict was cached under the number of the name's newest entry, which had not changed.

**Fix.** A run that could not be read is read again at the next listing.

**Test.** `tests/storage/test_damage.py::test_a_run_that_can_be_read_again_is_listed_as_it_is`
