# SLURM's notice killed the ranks that it was meant to warn

State: fixed

**Found by** the independent audit, by a model, with SLURM 22.05.

**How it showed.** Before a job's time limit the nodes should have 85 s to finish the step or save a position. They ended within 0.1 s, and the step began again in the next job. No result changed.

**Cause.** `scancel --signal` signals every process of a step, as systemd does by default. Agent, coordinator and ranks died of the SIGTERM. Our tests had signalled only the node's first process.

**Fix.** A node's children ignore SIGTERM and SIGINT. The node ends them by hanging up or with SIGKILL, as it always did. etcd handles SIGTERM itself, so a coordinator under systemd still needs `KillMode=mixed`.

**Test.** `tests/cluster/test_notice.py::test_a_node_finishes_its_step_and_an_idle_one_leaves_at_once`
