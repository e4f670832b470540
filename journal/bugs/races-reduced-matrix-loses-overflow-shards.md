# A reduced density matrix lost the products of overflow shards

State: fixed

**Found by** independent testing of the schedule, by a model.

**How it showed.** `analyze(reduced=[14, 15, 16, 17])` of 23 qubits on 15 ranks was off by 1.1e-3, with a trace of 1 and no warning.

**Cause.** The phase that makes the chosen qubits local was placed with whole home groups as shards. Overflow shards brought the qubits in for its empty pass, and sent them back before the matrix was summed.

**Fix.** `local_afterwards` names the axes that ranks need inside each shard after a phase, and a placement that leaves one outside is dropped. The other candidates remain. The sum also asserts it.
The same search found [the imaginary axis of a stored start](stored-start-rests-with-a-global-imaginary-axis.md).

**Test.** `tests/rank/test_any_order.py`, with the subject `reduced, full` and the gap `qubits stay local`
