# `verify` called a state intact that an earlier release had damaged while saving it

State: fixed

**Found by** a review of the fix for damage during a save, by a model.

**How it showed.** A shard with a changed amplitude and a matching file hash passed `verify`, and `--repair` left it.

**Cause.** `verify` compared only the hashes of the files, which were taken from the damaged memory.

**Fix.** It now also computes each shard's digest from its file, with NumPy, since clients and agents load no kernels. That reads the files a second time, and takes 0.27 s of CPU for 256 MiB instead of 0.09 s. `resume` does not, since steps never use the stored amplitudes.

**Test.** `tests/cluster/test_damaged_memory.py::test_verify_names_a_state_that_was_damaged_while_it_was_saved`. `tests/compat` verifies the stored runs of every format and storage.
