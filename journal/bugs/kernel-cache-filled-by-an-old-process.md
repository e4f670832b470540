# A process that outlived an upgrade could store old code under the new sources' key

State: fixed

**Found by** a model that tested the cache's key.

**How it showed.** A program imported a constant, its file was replaced, and the program then compiled a function that uses the constant.
Every later process computed with the old value. A notebook that stays open during an upgrade can do this, since the planner is imported late.

**Cause.** The key is made from the files, but the code from the modules in memory.

**Fix.** Code is not stored if one of its sources has changed since the process imported qshard. The version in the key would have
covered upgrades only. At first we compared the file's date with the clock, which missed a change if a file server's clock was off.
Now each of qshard's files has its inode, size and date noted when it is imported. A process whose files were replaced also loads no code of the new ones.

**Test.** `tests/numerics/test_cache.py::test_code_of_a_module_that_was_replaced_after_its_import_is_not_stored`, `tests/numerics/test_cache.py::test_a_clock_that_is_off_does_not_hide_an_upgrade`
