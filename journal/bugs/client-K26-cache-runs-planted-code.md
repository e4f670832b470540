# The cache of compiled kernels ran code that another user had put there

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** Under umask 0 another user replaced cached files, and the next `qshard plan` ran them.

**Cause.** Cached files are pickles with an unkeyed digest, and their folders followed the umask. Only the fallback in
`TMPDIR` had its owner checked.

**Fix.** The cache is a folder of mode 0700 for each user. Its owner and mode are checked at every access, and files are
reached through the descriptor that was checked. Older caches are not read, so kernels are compiled once more.

**Test.** `tests/numerics/test_cache.py::test_whatever_the_umask_no_other_user_can_reach_a_cached_file` and
`test_nothing_is_loaded_from_a_folder_that_another_user_could_fill`
