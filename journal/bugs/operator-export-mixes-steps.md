# `export` wrote the Hamiltonian of one step beside the parameters of another

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** For a running `solve --states 2 --optimize-orbitals` the files were up to 3.1e-6 from any step. A growing circuit of 9 parameters
lay beside 10 values.

**Cause.** It read the problem and the state in two calls.

**Fix.** All three files come from one `StateSource` of one snapshot.

**Test.** `test_an_answer_belongs_to_one_step` in `tests/api/test_one_step.py`
