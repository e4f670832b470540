# A node on crowded cores could miss its SIGTERM

State: fixed

**Found by** a measurement of useful time, in which one of 30 withdrawn machines never said that it was leaving. It vanished with its rank, and the step ran again. No release had the bug.

**Cause.** The agent read its supervisor's line under a timeout of one heartbeat. If the notice and the timeout fell in one turn of the event loop, the read was cancelled after it had taken the bytes.

**Fix.** One task reads with no timeout, and another sends the signs of life. The test moves the loop's clock, so that both come in one turn.
