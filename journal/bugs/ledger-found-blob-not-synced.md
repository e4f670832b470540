# A plan that was found in place was not synced

State: fixed

**Found by** a model that read the code.

**How it showed.** It was not seen. A power cut could take a plan whose first writer had died before its sync.

**Cause.** The second writer found the bytes, and did nothing.

**Fix.** It syncs their folder.

**Test.** `tests/storage/test_directory.py::test_a_blob_that_is_there_already_is_synced_in_case_its_writer_died`.
