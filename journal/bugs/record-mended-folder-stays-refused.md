# A run stayed refused after its shard folder had been read-only for a moment

State: fixed

**Found by** independent testing of the record of clients' requests, by a model.

**How it showed.** The run stayed `refused` beside idle nodes, and `resume` repeated the old error. With one node's folder,
the run kept going without that node, also after `cluster lift`.

**Cause.** A job remembered a node's limit until that node was restarted, or machines came or went.

**Fix.** `resume` and `cluster lift` make the job forget it, and so does time, with pauses that double. A node whose limit
lasts then costs one failed attempt about every two hours. A command adds up the time for which its run is refused, so
these tries do not prolong its wait.

**Test.** `tests/cluster/test_growth.py::test_a_mended_folder_is_tried_again`
