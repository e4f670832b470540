# `test_standing.py` hung once, and nobody saw why (K18)

State: not reproduced

**Found by** a model, which tried a known limit on the real system.

**How it showed.** It did not. The file was run twice more for this, on a machine with more load than cores, and nothing
hung.

**Cause.** Unknown. No log of that run is left. Several hangs have been fixed since, and none is known to be this one.

**Fix.** None.

**Test.** `tests/cluster/test_standing.py`
