# A flipped bit in psi's norm gave a wrong energy

State: fixed

**Found by** independent testing of training, by a model.

**How it showed.** The norm changed by 0.008 while H psi was computed. The committed energy was off by 0.036.

**Cause.** The norm was compared with 1 when it was measured, and then rested unchecked until it divided the energy. Digests, finished observables and the energies of earlier starts rested likewise.

**Fix.** Each is sealed when it is made, as [the optimizer is](ranks-optimizer-scalars-not-sealed.md), and checked after the report has its own checksum.

**Test.** `tests/rank/test_resting_values.py`
