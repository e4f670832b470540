# Any client could run code on a new node (K153)

State: fixed

**Found by** an independent reading of the manual's limits, by a model.

**How it showed.** `cluster init` wrote `share_kernels = true`. Nodes then loaded pickled machine code from whoever held the cluster's secret, though 0.3.0 had promised that nothing on the wire is code.

**Cause.** The default was chosen for the start time of spot machines.

**Fix.** `cluster init` leaves sharing off. The guide to spot machines says how to put the compiled code in the image. Existing files keep their setting, since qshard cannot tell whether their owner chose it.

**Cost.** From a new node's start to the end of a first command that needs it: 46 s with an empty cache and `--cores 8`, where copying took 2.4 s. With the cache that the guide's commands fill, it takes 2.1 s, and compiles nothing.
These are medians of three runs on 32 vCPUs, in turn with release 0.4.0.

**Test.** `tests/cluster/test_kernel_sharing.py::test_a_new_cluster_shares_no_kernels_until_its_owner_says_so`
