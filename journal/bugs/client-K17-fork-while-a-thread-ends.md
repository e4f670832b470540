# A forked child could hang in OpenSSL if a thread ended during the fork (K17)

State: not reproduced

**Found by** a model, which tried a known limit on the real system.

**How it showed.** It did not. Independent testing forked 14,196 times, and 314 more forks were made beside threads that
dialled a cluster and ended. Nor did any of 1,991 children hang that were forked right after a thread had shaken hands and been joined, with OpenSSL 3.0.19 (K151).

**Cause.** OpenSSL takes a lock when a thread that used it ends, after Python has let go of that thread. No hook of
Python's can wait for that.

**Fix.** The threads of Qiskit's jobs, where it was seen, do not end. Nothing more was changed, so a program's own thread
could still do this.

**Test.** `tests/cluster/test_forks.py::test_no_thread_that_has_used_tls_ends_with_a_qiskit_job`
