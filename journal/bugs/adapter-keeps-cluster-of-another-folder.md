# An adapter used another folder's cluster

State: fixed

**Found by** independent testing of the clients and connectors, by a model.

**How it showed.** After `os.chdir`, `cluster="cluster.toml"` still named the first cluster.

**Cause.** Connections were kept by the path's text.

**Fix.** They are kept by the absolute path and the file's content.

**Test.** `tests/adapters/test_shared_state.py::test_a_cluster_file_is_known_by_its_place_and_content`
