# `cluster down` left a node running whose agent was just being restarted

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** An agent on another machine was killed just before `down`. The command said that the cluster was down, and that node
ran on, with its coordinator and etcd member.

**Cause.** A coordinator posted the order once, to the agents that were connected, and nobody confirmed it.

**Fix.** An agent says when its node ends. One that hangs up without that gets `connect_s` to come back, and the order is kept for it.
The coordinator ends its own node last. So `down` takes up to `connect_s` longer just after a node was killed, and `silence_s` more if one is
silent. A node that stays cut off still cannot be told.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_ends_a_node_whose_agent_is_being_restarted`.
