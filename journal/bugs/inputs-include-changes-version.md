# An included file's `OPENQASM 2.0;` changed the version of the whole program

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** Integer divisions after the include became real ones.

**Cause.** The version was one variable for all files.

**Fix.** It is put back after an include. A second, different version line in one file is refused.

**Test.** `tests/formats/test_qasm_classical.py::test_an_included_file_s_version_is_its_own`
