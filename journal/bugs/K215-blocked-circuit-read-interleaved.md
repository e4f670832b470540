# Bare parameters of a blocked run are read as interleaved (K215)

State: open

**Found by** independent testing of the known bugs, by a model.

**How it showed.** A layered circuit was trained with `spin_order="blocked"`. `evaluate` of its parameters from `numpy.save`, without an order, gave -0.68 for -1.75 in silence.

**Cause.** Neither such gates nor a plain array show an order, so the default applies.

**Fix.** None was tried yet. The only cure is to refuse a molecule with given parameters unless something states the order. That would refuse every sound interleaved program of this kind.

**Test.** `tests/open/test_stays.py::test_bare_parameters_of_a_blocked_run_give_its_energy_or_a_refusal` is expected to fail.
