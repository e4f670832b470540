# `cluster down` could kill a node that had just obeyed it

State: fixed

**Found by** the whole test suite with 28 workers, and again by `tests/cluster` with 10 workers on 7 crowded cores.

**How it showed.** In `test_cluster_down_waits_for_a_coordinator_that_is_being_restarted[True-None]`, the node on the command's own machine ended by SIGTERM, not with code 0.
No data was lost, but a service manager would take that for a failure.

**Cause.** `cluster down` gives the order to end, and then signals the nodes of its own machine, in case they did not hear it. A node ignored the signal while it ended its
processes, but then restored the earlier handler. A command that was late by about a tenth of a second hit it there. A second signal could also interrupt the handling of the first.

**Fix.** From the moment that a node begins to end, it ignores SIGTERM and SIGINT for good.

**Test.** `test_a_node_that_obeyed_cluster_down_ignores_its_late_signal`, in `tests/cluster/test_own_files.py`, holds the node at `node.ended` until the signal has come.
