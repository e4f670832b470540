# A direct pass in the background could lose another pass's addition to a derivative

State: fixed

**Found by** a review of the sums of the derivatives, by a model.

**How it showed.** By reading. No run is known to have met it: it needs a sector on several machines, one angle in two passes that overlap, and two additions within nanoseconds.

**Cause.** Kernels add to an angle's sum atomically, but a direct pass added its part with NumPy's `+=`, in a thread of its own.

**Fix.** It adds atomically too.

**Test.** `tests/sweeps/sector/test_gates.py::test_a_direct_pass_loses_nothing_that_another_thread_adds`. A first version let a real thread add without pause, and passed on the old code.
