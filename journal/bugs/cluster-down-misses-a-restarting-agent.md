# `cluster down` left a node running whose agent was just being restarted

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** An agent on another machine was killed just before `down`. The command said that the cluster was down, and that node
ran on, with its coordinator and etcd member.

**Cause.** A coordinator posted the order once, to the agents that were connected, and nobody confirmed it.

**Fix.** An agent says when its node ends. One that hangs up without that gets `connect_s` to come back, and the order is kept for it.
The coordinator first waits to hear from every node, and then tells all at once. So `down` takes up to a heartbeat longer, and up to `connect_s` if a node
is silent or was just killed. A node that stays cut off still cannot be told.

A first version told the others, and then waited for a silent one. An independent check by a model found that jobs ran on half a cluster for 18 s.

**Test.** `tests/cluster/test_own_files.py::test_cluster_down_ends_a_node_whose_agent_is_being_restarted`, and
`::test_no_node_is_told_to_end_while_a_silent_one_is_waited_for`.
