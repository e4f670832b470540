# Damage during a handover or a position was acted on before it was checked

State: fixed

**Found by** the test that flips each resting value, once it ran on two machines and through position files.

**How it showed.** No report was wrong. But four flips ended a request as an internal error or as bad input, and bad input ends a run without a retry.

| A bit flipped in | The error |
| --- | --- |
| The record of the request, before the rank left | Its successor could not decode it |
| The request that a position's file had held | The search's data were invalid |
| A position's header, while its file was written | The position could not be decoded |
| The hash of the remaps' pieces | "the machines cut remaps differently. Install the same release on all" |

**Cause.** The first two were compared only when the successor had arrived at the position, after it had used them. The others had no seal.

**Fix.** A rank checks its record before it gives it away, and a restored request before it begins it. The header and the hash have seals.

**Test.** `tests/rank/test_resting_values.py`. It strikes every number on one rank in CI, and a sample on two. With `-m slow` it strikes all on two.
