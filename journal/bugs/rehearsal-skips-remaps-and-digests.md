# A rehearsal passed machines that the proof would have refused

State: fixed

**Found by** a model that gave one of three ranks a defect, and compared both tests of a new machine. No release had the bug.

**How it would show.** A spare that misplaces amplitudes commits a wrong energy, at least where no gradient follows. One that computes digests wrongly commits a step that
no sound machine can reproduce, so the run fails at its next restart.

**Cause.** [The rehearsal](../handover.md#trusting-the-successor) ran only what rounds. But the norm and the running checksum ignore the order of amplitudes, so only the digest shows a value in the wrong place.

| Defect | The request's own checks | The proof | The old rehearsal |
| --- | --- | --- | --- |
| Wrong keys in the digest | miss it | finds it | missed it |
| Neighbouring values swapped in a remap | miss it | finds it | missed it |
| A rank's own blocks left in place in a remap | miss it | finds it | missed it |
| A start with the wrong sign | miss it | finds it | missed it |
| Neighbouring values swapped in a stream | find it | not needed | not needed |

Neither test runs H psi or the adjoint. Those have the step's own checks, as they always had.

**Fix.** A rehearsal now runs the same instructions as a step's forward sweep, and hashes the start and the digest too. Only TCP is replaced: chunks are packed and hashed, and made-up ones are unpacked.
That also replaced the two stand-ins for streams and buffers. Real states may hold subnormal numbers, so it also asks whether the processor flushes them.

Going back to the proof would have cost 0.23 of a step for each handover. Comparing digests around each real remap would have undone the overlap.

A rehearsal takes 0.7 to 0.9 of the proof's processor time (`ladder-24`, `uccsd-28` and `lucj-28` on four ranks), and still no other machine waits for it.
