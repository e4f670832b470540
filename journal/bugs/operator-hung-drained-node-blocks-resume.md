# One node's hung shard mount kept every run with stored amplitudes from being resumed

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The run stayed queued for `setup_s` at each attempt, and failed after 21. Draining the node did not help.

**Cause.** The stored files were dealt to all machines for checking, and each retry asked the same one again.

**Fix.** Drained nodes and those without slots read no files of a shared folder while others can. A reader that is late is asked to list its folder, which takes no time on a sound disk. If it cannot, the others read its share. Files on its own disk count as missing, like those of a node that is away, and are computed again. A check that ends within `silence_s` costs nothing more.

**Test.** `tests/cluster/test_lost_files.py::test_one_hung_shard_folder_keeps_no_run_from_going_on`
