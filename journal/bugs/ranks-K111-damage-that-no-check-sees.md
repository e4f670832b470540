# Some damage in memory passes every check (K111)

State: open

**Found by** a model that read the limits in the manual and the journal.

**How it showed.** With damage that tests inject. Besides [that in a thread's tile](exchange-K12-sign-flip-returned.md), these give a changed result and no error:

| Damage | Why it passes |
| --- | --- |
| Two small changes of one bit, in opposite directions, within a stop of rotated bases | The balance there is a plain sum. A stronger one takes six operations a vector in place of one |
| A table that is used once, such as the places of the amplitudes that are read | It is made and used at once, so a seal would vouch for the damage |
| The same change of H psi in both evaluations, where its terms cancel | Rounding also repeats itself, and may be as large |
| A change of H psi below the promised size, in `exact` | The energies stay right, but the bits are no longer a twin's |

**Cause.** Each is a value that a correct computation could have made.

**Fix.** None. It would take all work done twice, on other memory. An answer on its way to the leader [is now sealed](ranks-optimizer-scalars-not-sealed.md).

**Test.** `tests/rank/test_unseen_damage.py` and `tests/cluster/test_exact_runs.py::test_a_search_has_its_twin_s_bits_after_the_least_damage` are expected to fail.
