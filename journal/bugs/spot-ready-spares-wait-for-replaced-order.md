# With a large placement, only one spare got ready

State: fixed

**Found by** independent testing of spot machines, by a model.

**How it showed.** The others asked for their order again and again, until `setup_s`.

**Cause.** The leader kept only a job's newest large order of each kind, and each spare gets an `Open` of its own.

**Fix.** It also keeps every order whose answer it still awaits. Keeping all would let its memory grow.

**Test.** `tests/cluster/test_relay.py::test_a_large_order_is_kept_until_its_machines_have_answered`
