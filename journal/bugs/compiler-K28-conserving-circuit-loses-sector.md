# Some conserving circuits lose their sector (K28)

State: no promise broken

**Found by** a model, which tried a known limit on the real system.

**How it showed.** On 12 qubits, 1,200 bound rotations kept their sector as written and at Qiskit's level 1. At level 3
they were stored in full, with a warning that names the gate and a leak of 7e-12. A `StatePreparation` of 20 determinants
kept its sector, also at level 3, and `uccsd` and `lucj` for water kept theirs through `write_qasm`. All five energies
from Qiskit's circuits were within 1e-13 of its own. Circuits composed from files were not tried.

**Cause.** Level 3 synthesises blocks approximately, so the circuit does leave the sector.

**Fix.** None. Such a circuit is to be computed as written, with a warning, and it is.

**Test.** `tests/transpiled/test_warnings.py`
