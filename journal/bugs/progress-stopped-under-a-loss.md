# Progress stopped, with a traceback, under a loss with a fidelity and the variance

State: fixed

**Found by** an independent attempt (by a model), in the nodes' logs of a [record under faults](../record-0.5.0/earlier.md).

**How it showed.** In a request of over a second, the first rank's thread for progress ended with `ValueError: 'hamiltonian' is not in list`. Its estimate then stood still until new ranks started. No value changed.

**Cause.** The estimate counts forward sweeps to find its place in the list of phases. A target's sweep is not in that list, so H was sought after the variance's second sweep.

**Fix.** It takes the last of those sweeps that the phase follows.

**Test.** `tests/rank/test_losses.py::test_progress_is_known_in_each_phase_although_targets_take_forward_sweeps`
