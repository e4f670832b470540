# A low `ulimit -v` was not named

State: fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** Between 600 and 800 MiB, `solve` ended with a library that could not be loaded, or with a segmentation fault.

**Cause.** Only `MemoryError` and `ENOMEM` were recognised. The dynamic loader gives no error number.

**Fix.** The loader's failures now name the limit, with exit code 3. Native code can also end the process itself, as OpenBLAS does. So a command that has such a limit
runs in a child, and its parent names the limit if the child crashes or exits without Python. The parent cannot know that the limit was the cause, and says "probably".
Refusing every low limit would stop commands that work under it, and a handler inside the process could hang on a lock that the crashed thread holds.

**Test.** `tests/cluster/test_bounded_memory.py::test_a_limit_on_addresses_is_named` and `test_signals_act_as_usual_under_a_limit_on_addresses`
