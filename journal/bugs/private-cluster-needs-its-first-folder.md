# A private cluster fails once the folder in which it started is removed

State: open

**Found by** the tests of stored questions, which failed only where they were the first to use a shared `Connection`. Release 0.5.0 does the same.

**How it showed.** A program starts its cluster in one folder, enters another, and removes the first. A training from a stored state then fails 21 times with "No such file or directory". Other calls work.

**Cause.** The cluster's processes keep their first working folder. Which call of a rank asks for it was not traced.

**Fix.** None yet. They could start in the root folder, once every path that they inherit is absolute. The tests that enter folders now keep them until all tests have ended.

**Test.** `tests/open/test_life.py::test_a_connection_outlives_the_folder_in_which_it_started` is expected to fail.
