# Exact probabilities in an observable's basis broke another thread's QNode

State: fixed

**Found by** independent testing of the connectors, by a model.

**How it showed.** While one thread computed `probs(op=Hermitian(...))`, another's QNode raised an IndexError, and then the first hung. On 0.4.0 it returned -1
for 1.

**Cause.** The device asked for the diagonalizing gates without PennyLane's lock for recording. A hook on PennyLane's queue, under the adapters' tests, showed
six more places that made operators so.

**Fix.** All seven take the lock. What PennyLane does before and after it calls a device is as for any device.

**Test.** `test_the_device_makes_operators_only_under_the_lock` in `tests/adapters/test_shared_state.py`
