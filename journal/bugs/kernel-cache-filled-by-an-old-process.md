# A process that outlived an upgrade could store old code under the new sources' key

State: fixed

**Found by** a model that tested the cache's key.

**How it showed.** A program imported a constant, its file was replaced, and the program then compiled a function that uses the constant.
Every later process computed with the old value. A notebook that stays open during an upgrade can do this, since the planner is imported late.

**Cause.** The key is made from the files, but the code from the modules in memory.

**Fix.** Code is not stored if one of its sources has changed since the process imported qshard. The version in the key would have
covered upgrades only, and an import hook would cost every start. If a file server's clock is off, a change within that error can still be missed.

**Test.** `tests/numerics/test_cache.py::test_code_of_a_module_that_was_replaced_after_its_import_is_not_stored`
