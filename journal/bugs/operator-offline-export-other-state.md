# `export --offline` of several states wrote none of them

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The files prepared a mixture, 22 mHa above state 0. `trained_circuit` and `status --params` gave the same parameters.

**Cause.** A run stores the parameters of its first start. The states need a diagonalisation, which these three skipped.

**Fix.** They share `trained_state`. Offline, ranks on the reader's machine diagonalise.

**Test.** `test_the_parameters_of_several_states_prepare_the_lowest` in `tests/api/test_one_step.py`, and `tests/cluster/test_readers.py`
