# A sweep's parameters lost their spin order

State: fixed

**Found by** independent testing of molecules' training, by a model.

**How it showed.** Blocked parameters from a forked sweep, or from `--json`, were read as interleaved: -0.685 for -1.754.

**Cause.** Only the array's base held the order, which pickles and JSON drop.

**Fix.** `SweepPoint` has a field `spin_order`, and restores it. An ansatz's first parameters carry their order too.

**Test.** `test_the_parameters_of_a_sweep_and_of_an_ansatz_carry_their_order` in `tests/api/test_meaning.py`.
