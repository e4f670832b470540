# A cluster's plan could follow the memory that happened to be free

State: fixed

**Found by** reading the code while [half storage](../last-singles.md#the-choice) was added, by a model. It was never seen in a run.

**How it would show.** Two runs that were started alike without `--ranks` get different plans, and so different bits, if other programs hold memory during one of the starts.

**Cause.** The client left out the rank counts whose shares did not fit, and took each node's free memory for that.

**Fix.** Nodes report the size of their memory, and plans read only that.
