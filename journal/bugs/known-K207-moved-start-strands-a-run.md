# A run could not go on once its stored start was moved or deleted

State: fixed

**Found by** the release's own list of known issues, and independent testing of that list by a model.

**How it showed.** Renaming the folder that held both runs failed the reader for good. On a standing cluster, `delete` removed a search that a training needed, without a word.

**Cause.** The reader stored the source's absolute path and identity, and the source knew nothing of it.

**Fix.** A folder's run has its own hard links to the files, or copies. On a standing cluster the source keeps the state, and `delete` refuses and names the readers. An older run gains that when it next goes on, and looks for a renamed source beside itself. See [the design](../states-that-runs-read.md).

**Test.** `test_readers_outlast_what_happens_to_their_source` in `tests/cluster/test_sources.py`, with the events `move` and `delete`, and `tests/compat/test_stored_readers.py`.
