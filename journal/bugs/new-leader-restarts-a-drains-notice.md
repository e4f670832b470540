# A new leader started a drain's notice again

State: fixed

**Found by** a model that drained nodes while leaders failed. No release had the bug.

**How it showed.** With a notice of 15 s, a drain took 20 s across a change of leader, and 41 s across a lost quorum.

**Cause.** The ledger holds only the names of drained nodes. The notice was counted from when the machine joined the present leader.

**Fix.** The leader tells the node that it is drained, and the node tells each later leader for how long. A date in the ledger would have needed clocks that agree.
