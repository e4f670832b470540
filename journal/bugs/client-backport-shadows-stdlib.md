# No computation started beside an old backport of a standard module

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** With `dataclasses` 0.6 installed, every child process failed, and the refusal blamed `ulimit`.

**Cause.** Children got qshard's parent folder in `PYTHONPATH`, which put site-packages before the standard library.

**Fix.** That folder is added only if the child would not search it anyway.

**Test.** `tests/cluster/test_children.py::test_a_backport_beside_qshard_does_not_hide_the_standard_module`
