# A worker that was forked while another thread was in a call hung for ever

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** The child waited for the import lock of a module, in 5 of 5 forks.

**Cause.** qshard imports inside calls, and a child inherits locks without the threads that hold them. The same holds
for Numba's compiler lock, for the lock of each `cached_property` in Python 3.11, and for the writing ends of pipes.

**Fix.** `fork_guard.py` has a fork wait until no other thread imports, compiles or has such a pipe open, for two
minutes at most. The child gets new locks for qshard's cached properties. Imports are found in the threads' stacks
(`sys._current_frames`). No new one can begin while `_imp`'s global lock is held, for which Python has no public name.
The first version still stalled for those two minutes, because `logging`'s own hook had run first, and held a lock that
the import needed. The guard is now added after that hook, and so runs before it.

**Test.** `tests/cluster/test_forks.py::test_a_child_can_do_what_another_thread_was_doing_at_the_fork`
