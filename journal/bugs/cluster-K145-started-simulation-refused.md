# A started simulation was refused when its workers left (K145)

State: fixed

**Found by** the audit of release 0.4.0, by a model.

**How it showed.** `simulate --run` ended with exit code 3 before its worker was back. The guide was then changed, and not the code.

**Cause.** One property decided both whether a run stays queued without its client, and whether it waits for machines.

**Fix.** A started simulation waits for machines, for `patience_s`.

**Test.** `tests/cluster/test_waiting_simulations.py::test_a_started_simulation_waits_for_machines`
