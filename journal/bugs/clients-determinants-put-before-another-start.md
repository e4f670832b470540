# Determinants were put in front of a start that the circuit prepares itself

State: partly fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A circuit that `ansatz --determinants` had written was 46 mHa too high when it got the same determinants again. A
reference written as `U(pi,0,pi)` before gates that conserve nothing was applied on top of the determinants.

**Cause.** Only leading X gates were replaced, and a hidden reference was looked for only among conserved qubits.

**Fix.** A circuit that already begins with these determinants' gates stays as it is. One that begins with such gates for others is
refused. Without parameters they must be told from bound excitations, which rightly follow a start: a start moves two electrons in another
frame of CX gates, and has further controls and phases. A hidden reference is also found from the fixed one-qubit gates with which each qubit begins.

**What no fix can reach.** A start of real moves of one electron, such as `200` with `ab0`, is written as the same file as a reference with a
bound `single_excitation`. Those gates stay, as the manual says of excitations.

**Test.** `tests/api/test_two_starts.py`, which shows that the two files are the same, and has the expected failure
