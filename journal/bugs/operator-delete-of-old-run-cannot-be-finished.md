# An interrupted `delete` of a run of format 1 or 2 could not be repeated

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The repeat said that there was no such run, and its objects stayed.

**Cause.** For those formats the deleting write frees the name at once.

**Fix.** The name stays listed while it has such a run's problem or plan.

**Test.** `tests/storage/test_names.py::test_an_old_run_is_listed_until_its_deletion_is_complete`
