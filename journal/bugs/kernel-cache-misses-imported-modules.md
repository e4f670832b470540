# Compiled code stayed in use after an edit to a module that it imports

State: fixed

**Found by** a review of the design, by a model.

**How it showed.** After the columns in `compiler/gates/footprints.py` were reordered, the cached `_find_edges` found 31 dependencies between gates instead of 41.

**Cause.** Numba freezes imported constants. The cache's key held the function's folder and the kernels that it imports, but no other folder.

**Fix.** The key holds every module of qshard that the function's module imports, directly or not. See [the options](../compiled-code.md#what-the-key-must-hold).

**Test.** `tests/numerics/test_cache.py::test_only_edits_to_imported_modules_compile_again`
