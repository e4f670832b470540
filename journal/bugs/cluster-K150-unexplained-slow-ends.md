# Two signalled runs ended late, and three benchmarks passed their time limits (K150)

State: not reproduced

**Found by** the measurements for release 0.4.0, by a model.

**How it showed.** The runs took 14 and 25 s to end. `ladder-28` [on 31 of 32 ranks](../excursions.md), and two runs [on unequal machines](../unequal-shares.md), were cut off. No value was wrong.

We signalled 40 private runs at random moments of their first 14 s, with SIGINT or SIGTERM, ten of them with a cold cache. Their four cores were crowded, and the machine's load was 230 to 300. All ended within 2.5 s.

**Cause.** Unknown. No logs are left.

**Fix.** None. The benchmarks need separate machines, which were not at hand.

**Test.** None, since no way to bring it about is known.
