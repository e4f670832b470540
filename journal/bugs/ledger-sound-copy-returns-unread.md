# A sound copy that returned after a damaged one was not read

State: fixed

**Found by** a model, which read the code, and another that then reproduced it. No release had this bug.

**How it showed.** The ledger imported one member's damaged folder: at a start with `sole-survivor`, late, or by `cluster import`. A sound member then returned, and the ledger stayed without a plan, a step and a whole run.

**Cause.** The record covered the generation up to the damaged copy's position, and the sound one was no further on.

**Fix.** The record names the members that an import went without. Their folders are [imported before they are given up](../ledger-import.md#damage-that-meets-an-import), but bring no deleted run back.

**Test.** `tests/storage/etcd/test_returning_copies.py`.
