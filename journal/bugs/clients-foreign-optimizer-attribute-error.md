# Another library's optimizer raised `AttributeError`

State: fixed

**Found by** a model, which passed SciPy's `minimize` and an optax optimizer to `train`.

**Cause.** Whatever was neither a name nor a settings object was taken for a mapping, also for `ansatz=`, `penalties=`, `limits=` and `hardware=`.

**Fix.** `api/choices.py` refuses it with `InputError`.

**Independent attempt.** A model gave Qiskit's objects to each argument of 15 functions. Paths, `pool=`, `on_step=`, `layout=`, `observables=`, the questions of `simulate`, and `write_qasm` raised
`TypeError` or `AttributeError`, and now raise `InputError`. A few rare ones, such as `gradient=` and `avas=`, still raise `TypeError`.

**Test.** `tests/api/test_choices.py`
