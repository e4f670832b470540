# A low `ulimit -v` was not named

State: partly fixed

**Found by** independent testing under limits of memory, by a model.

**How it showed.** Between 600 and 800 MiB, `solve` ended with a library that could not be loaded, or with a segmentation fault.

**Cause.** Only `MemoryError` and `ENOMEM` were recognised. The dynamic loader gives no error number.

**Fix.** The loader's failures now name the limit, with exit code 3. Native code that ends the process itself, as OpenBLAS does, still does not.
That would take a second process to watch each command. Refusing every low limit would stop commands that work under it.

**Test.** `tests/cluster/test_bounded_memory.py::test_a_limit_on_addresses_is_named`, whose case of OpenBLAS is expected to fail
