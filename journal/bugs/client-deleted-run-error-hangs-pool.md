# The error "the run has been deleted" hung a `multiprocessing.Pool`

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** The pool's result thread died while unpickling it.

**Cause.** Its constructor takes other arguments than it keeps.

**Fix.** Every `QshardError` is restored without its constructor.

**Test.** `tests/cluster/test_following.py::test_an_error_of_a_pool_worker_can_be_sent_to_its_parent`
