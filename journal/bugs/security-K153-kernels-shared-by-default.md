# Any client could run code on a new node (K153)

State: fixed

**Found by** an independent reading of the manual's limits, by a model.

**How it showed.** `cluster init` wrote `share_kernels = true`. Nodes then loaded pickled machine code from whoever held the cluster's secret, though 0.3.0 had promised that nothing on the wire is code.

**Cause.** The default was chosen for the start time of spot machines.

**Fix.** `cluster init` leaves sharing off. The guide to spot machines says how to put the compiled code in the image. Existing files keep their setting, since qshard cannot tell whether their owner chose it.

**Test.** `tests/cluster/test_kernel_sharing.py::test_a_new_cluster_shares_no_kernels_until_its_owner_says_so`
