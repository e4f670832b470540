# Determinants were put in front of a start that the circuit prepares itself

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A circuit that `ansatz --determinants` had written was 46 mHa too high when it got the same determinants again. A
reference written as `U(pi,0,pi)` before gates that conserve nothing was applied on top of the determinants.

**Cause.** Only leading X gates were replaced, and a hidden reference was looked for only among conserved qubits.

**Fix.** A circuit that already begins with these determinants' gates stays as it is. One that begins with such gates for others is
refused. A hidden reference is also found from the fixed one-qubit gates with which each qubit begins.

A start of real moves of one electron, such as `200` with `ab0`, is written as the same file as a reference with a
bound `single_excitation`. We first let those gates stay in a circuit without parameters, and so applied both starts. No reading is right for both files, so both are refused.
Whoever means the excitation leaves out the X gates. Of four built-in ansätze in two spin orders, bound and exported, only `givens` in blocked order needs that.

A longer start that merely began with the given one's gates was also taken for it, and is refused now.

**Test.** `tests/api/test_two_starts.py`, which also shows that the two files are the same
