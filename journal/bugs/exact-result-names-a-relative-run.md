# The result of `exact` named its run by a relative path

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** After `os.chdir`, `analyze(run=found.run)` read another folder's run of the same name.

**Cause.** `exact` returned the name that it was given, and `solve` the run's own.

**Fix.** Both return the run's own, which for a directory is absolute.

**Test.** `tests/api/test_asked_states.py::test_a_search_s_result_names_its_run_from_any_folder`
