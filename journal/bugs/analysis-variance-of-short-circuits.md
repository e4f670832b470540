# The variance of a short ADAPT circuit took minutes

State: fixed

**Found by** timing `solve --states 2 --steps 4` for water in 36 qubits.

**How it showed.** A step took 8 s on four busy cores. The analysis at the end had not finished after 200 s.

**Cause.** The analysis plans the circuit without its pool. After one round, that circuit kept a third parity by chance, so only an eighth of the sector was stored. Then 30,320 terms of H left the storage, and the variance applied them as plain Pauli strings.

**Fix.** If a growing circuit's excitations span less than its pool's, its variance is planned with the pool, and so in the run's own storage. Any other circuit is measured in its whole sector, if over a tenth of the terms of H would leave its irrep. The irrep is used only if it was asked for, or, with a warning, if the sector is refused. Independent testing found that warning missing at first.

**Test.** `tests/api/test_several_states.py::test_the_variance_of_a_short_circuit_is_measured_in_its_run_s_storage`. For a fixed circuit, `tests/api/test_variance_storage.py`.
