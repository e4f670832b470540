# Nodes raced in `delete`, printed tracebacks, and did not answer

State: fixed

**Found by** independent testing of the cluster under load and faults, by a model.

**How it showed.** With a shared shard folder and 8 nodes, 11 tracebacks in 200 deletions, and one deletion that took 30 s.

**Cause.** An earlier fix had every node tidy the folder. One removed it while another was about to list it.

**Fix.** A folder that cannot be listed is left for the next order, and the node answers.

**Test.** `tests/storage/test_shard_files.py::test_tidying_a_folder_that_cannot_be_listed_is_left_for_later`
