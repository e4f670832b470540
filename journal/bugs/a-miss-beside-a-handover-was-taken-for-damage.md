# A miss beside a handover was taken for damage

State: fixed

**Found by** an independent attempt (by a model), which read the code and then forced the order. It was never released.

**How it showed.** A step with [kept states](../../docs/internals/kept-states.md) failed with "the state is damaged" on healthy machines, if its modulus was too small and a rank moved or a saved position was loaded in the same step. That cost the step's work and a retry, but no bit.
Such misses are rare but real: without a grid, UCCSD had one in its first twelve points from zero angles.

**Cause.** A miss counts as harmless only if the next evaluation misses alike. But after a move the rest of an evaluation restores nothing, so it misses less, or not at all.

**Fix.** The sum that finds a miss also tells whether a rank has moved. Only whole evaluations are compared. A miss that a whole evaluation does not repeat is still damage.

**Test.** `tests/rank/test_kept_misses.py::test_a_miss_beside_a_handover_is_not_taken_for_damage`
