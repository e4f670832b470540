# A compressed `.npz` was unpacked whole, whatever its size

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** A statevector that was given as parameters took gigabytes.

**Cause.** Only gzip passed through the limit, and every member was loaded.

**Fix.** The sizes in the archive's directory are checked first, and beside `params` only lists of names are loaded.

**Test.** `tests/formats/test_parameter_names.py::test_an_archive_is_unpacked_only_as_far_as_needed_and_allowed`
