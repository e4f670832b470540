# A second stop signal could end a node with a traceback

State: fixed

**Found by** CI, in the trial `script/full-node/etcd/auto`.

**How it showed.** A node that was being stopped ended with "release unlocked lock". No result was affected.

**Cause.** The handler raises `KeyboardInterrupt`. It did so inside `Event.wait`, just before that takes its lock back.

**Fix.** The main thread sleeps and looks at the event, which takes no lock.

**Test.** `tests/cluster/test_interrupted_node.py`.
