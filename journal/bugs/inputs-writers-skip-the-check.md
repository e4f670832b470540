# `write_qasm` wrote another circuit than `evaluate` computed

State: fixed

**Found by** independent testing of the input files, by a model.

**How it showed.** A hand-built circuit's parameters were written by number, not by name, and NumPy's numbers as `np.float64(...)`.

**Cause.** The writers did not check their input, as every other user of it does.

**Fix.** They do now, and a circuit with two parameters of one name is refused.

**Test.** `tests/formats/test_writers.py`
