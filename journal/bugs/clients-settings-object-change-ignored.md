# A settings object that changed `history` to None, or a penalty to 0, was ignored

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** The run went on with classical L-BFGS, or with its old penalty, and said nothing.

**Cause.** None and 0 stood for "not given", also in a complete object.

**Fix.** An `OptimizerSettings` is taken whole. `Penalties` knows which weights were stated. Taking all its zeros as stated would have turned off the
automatic spin penalty for everybody who gives `Penalties(number=1.0)`.

**Test.** `test_a_penalty_of_zero_differs_from_none_given` in `tests/api/test_sameness.py`, and the test before it
