# Ranks with half storage took more memory than was forecast

State: fixed

**Found by** sampling a rank's private memory beside the forecast, by a model. No release had it.

**How it showed.** With 2+2 electrons in 40 qubits a rank was forecast 86 MiB. It took 203 from its second gradient on, and 278 for a variance.
So a job with many ranks on a machine could be admitted and not fit. Up to 32 qubits the general allowance hid it.

**Cause.** Each rank refills its own copy of H's tables, twice, and still held the last point's. For a variance it also writes the turned integrals as Pauli terms. None of this was counted.

**Fix.** The last point's tables are freed first, which leaves 166 MiB. The forecast counts the rest, by the fourth power of the orbitals.
