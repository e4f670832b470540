# `simulate` refused a small sector that has a frozen core

State: fixed

**Found by** independent testing of the ranks, by a model.

**How it showed.** A sector of 90,000 determinants was refused as taking 24.6 TiB.

**Cause.** X gates on qubits that nothing else names were taken for closing gates, and stored flipped. That took the count towards half filling, and sizes were never compared.

**Fix.** If flipped qubits never change, the circuit is also lowered without flipping them, and the smaller sector is taken.

**Test.** `tests/compiler/test_awkward_circuits.py::test_a_frozen_core_does_not_enlarge_the_sector`
