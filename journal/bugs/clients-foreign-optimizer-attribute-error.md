# Another library's optimizer raised `AttributeError`

State: fixed

**Found by** a model, which passed SciPy's `minimize` and an optax optimizer to `train`.

**Cause.** Whatever was neither a name nor a settings object was taken for a mapping, also for `ansatz=`, `penalties=`, `limits=` and `hardware=`.

**Fix.** `api/choices.py` refuses it with `InputError`.

**Test.** `tests/api/test_choices.py`
