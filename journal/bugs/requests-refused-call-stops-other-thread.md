# A refused call on a shared Connection stopped another thread's training

State: fixed

**Found by** independent testing of the changed handling of requests, by a model.

**How it showed.** A `resume` with too high a `--min-ranks` was refused, and the other thread's `train` returned
`stopped`. No release had this.

**Cause.** The first fix of `client-on-step-raises-run-goes-on` stopped the job whenever any call gave up its claim.

**Fix.** Only the last call on a run stops its job, or one that is abandoned while it follows the run.

**Test.** `tests/cluster/test_following.py::test_a_refused_call_leaves_another_threads_run_going`
