# A read-only image's kernels were not used

State: fixed

**Found by** an independent attempt (by a model) to break `qshard compile`, before any release had it.

**How it showed.** Where the built cache could not be written, as in many containers, a node looked for neither it nor its mark, and so would compile everything.

**Cause.** A cache that takes no write is passed over for a temporary folder.

**Fix.** The node copies the built files there.

**Test.** `tests/cluster/test_compiling.py::test_a_built_cache_is_used_in_an_image_that_is_read_only`
