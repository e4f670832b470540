# `exact` gave the run of another target

State: fixed

**Found by** a review of the code, by a model.

**How it showed.** The lowest A2 of NH in C2v got the run of the linear group, 449 mHa too high. A lattice with further sites got the smaller one.

**Cause.** The recipe hashes an irrep's name without its group, and nothing compared the qubits or the penalty.

**Fix.** The search that the command describes is built again, and its qubits, penalty and space are compared with the stored ones. No hash changes.

**Test.** `test_an_irrep_of_another_group_is_another_state` in `tests/api/test_sameness.py`
