# A pending result of a jitted QNode hung the next QNode

State: fixed

**Found by** independent testing of the connectors, by a model. It was never released.

**How it showed.** A quantum function that read the samples of a jitted QNode hung for ever, in a program without threads.

**Cause.** [The device had begun to take PennyLane's lock for recording](pennylane-sampling-drops-gates-of-other-thread.md). JAX runs the device on a thread of its own, while the main thread holds that
lock and waits for the array.

**Fix.** On a thread that Python did not start, the device does not wait for the lock. If it cannot have it, two of `QueuingManager`'s methods treat that thread
as recording nothing, so the other thread's gates stay as they are. A list of queues for each thread would be cleaner, but PennyLane binds `stop_recording` in
decorators at import. Those few uses remain as for any device.

**Test.** `test_a_callback_of_jax_neither_waits_for_a_quantum_function_nor_touches_it` in `tests/adapters/test_shared_state.py`

The first fix did that only inside the device. Independent testing then showed the same program giving -0.362 for -1, as on 0.4.0: PennyLane rebinds a tape's
parameters in the callback before it calls the device, and those gates entered the waiting quantum function. The rule now holds for the whole thread
(`test_gates_that_pennylane_makes_in_a_callback_enter_no_other_quantum_function`).
