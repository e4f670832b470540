# Without device wires, a snapshot lacked the wires that are used later

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A snapshot of the state had 2 amplitudes, where `default.qubit` gives 4.

**Cause.** PennyLane cut the circuit at each snapshot before the device saw it.

**Fix.** The device takes the snapshots itself, with the whole circuit's wires. Snapshots that share a tag now give a list, where the last
one used to win.

**Test.** `tests/adapters/test_pennylane_measurements.py::test_snapshots_have_the_wires_of_the_whole_circuit`
