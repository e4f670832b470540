# A node that compiled took more than the least memory that `plan` gives

State: fixed

**Found by** running the slow tests before 0.5.0.

**How it showed.** A node with an empty cache and a tiny job took 528 MiB, where 512 were planned.

**A wrong guess.** We blamed the job's server, which now waits beside the compiler, and had small nodes compile everything first, as 0.4.1 did. That took 590 MiB, so some of the newer kernels need more to compile. We did not find which.

**Fix.** A compiler and its idle node now count as 768 MiB. A machine with little memory starts fewer compilers.

**Left.** After a hurried start, one compiler fills the cache behind the running job, and that job's planned memory does not count it.

**Test.** `tests/cluster/test_planned_memory.py::test_a_node_stays_within_the_planned_memory[small_training-cold]`
