# Each fork waited two minutes while another thread was inside a long import

State: fixed

**Found by** a model, which read the guard that makes a fork wait for imports. No release had it.

**How it showed.** A module that ran a `multiprocessing.Pool` while it was imported waited 120 s for each worker that the
pool's thread replaced.

**Cause.** The guard waited for every import, also for one that was waiting for the fork.

**Fix.** Only an import that qshard has caused gets two minutes. Any other gets 3 s, and no later fork waits for it
again. A child that needs a module which the program's own thread was still importing then can hang, as it can without
qshard.

**Test.** `tests/cluster/test_forks.py::test_forks_do_not_keep_waiting_for_a_module_that_waits_for_them`
