# A shard folder that was not really shared filled disks, and was called intact

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One of two nodes lacked the mount. It kept its part of all 40 states, `verify` said Intact, and `delete` left the files.

**Cause.** Only the first machine was asked to remove files, and `verify` happened to give each shard to its writer.

**Fix.** Every machine removes what it sees. A shard is verified by another machine than its writer, and a problem names that machine. At first all of them were waited for, and independent testing of the fix showed that one drained node with a hung mount then held each `stop` for 30 s. Now one that is not drained is waited for. A test of a node that wakes after a deletion had counted on the old files lasting until then. It now puts their folder back, to see the late order act.

**Test.** `tests/cluster/test_lost_files.py::test_a_shard_folder_that_only_looks_shared_is_noticed_and_tidied`
