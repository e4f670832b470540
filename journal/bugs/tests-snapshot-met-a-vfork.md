# A random history hung in its own snapshot

State: fixed

**Found by** a run of all tests.

**How it showed.** The wait for a machine's processes to stop ran out. The supervisor was starting `etcd --version`, and slept uninterruptibly beside its stopped child.

**Cause.** The signal had stopped the child between `vfork` and `exec`. Its parent cannot stop until the child goes on.

**Fix.** The histories' supervisors use `fork`. No limit, seed or assertion has changed.

**Test.** `tests/storage/histories/test_histories.py`. No test forces that moment.
