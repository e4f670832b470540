# A built cache was marked in another folder than its kernels

State: fixed

**Found by** running all slow tests in one go before 0.5.0.

**How it showed.** After `compile_kernels()`, a node compiled everything again. Nodes that used the usual cache then compiled everything as well, for a generic processor.

**Cause.** A process remembers its cache's folder. A program that had used qshard, and then set `XDG_CACHE_HOME`, put the marks in the old folder and returned that. Its compilers are new processes, and filled the new one.
The test had passed alone, where nothing had asked for the folder before.

**Fix.** The build finds the folder afresh, as its compilers do.

**Test.** `tests/cluster/test_compiling.py::test_a_built_cache_is_marked_where_its_kernels_went`
