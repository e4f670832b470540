# A link closed in `spins-40`, and a first step took 64 s after 512 nodes had restarted (K24)

State: not reproduced

**Found by** a model, which tried a known limit on the real system.

**How it showed.** It did not, on the 16 nodes that one machine could carry. All were killed and started again, twice. The
first step on all ranks then took 0.55 and 0.28 s, against 0.24 s in the first launch and under 0.1 s later. No link
closed unless its other end had been killed.

**Cause.** Unknown. [The journal](../separate-machines.md#the-closed-link-of-spins-40) has the likeliest cause of the
closed link. Both events cost time only.

**Fix.** None. Hundreds of machines were not at hand.

**Test.** None for the slow step. `tests/cluster/test_operating.py` has a failure that is first reported as a closed link.
