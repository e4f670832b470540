# `verify` advised a `--repair` that a simulation refused

State: fixed

**Found by** independent testing of release 0.4.1, by a model.

**How it showed.** For a simulation with a damaged file, `verify` ended with "--repair recomputes amplitudes", and `verify --repair` with "is a simulation".

**Cause.** A repair was submitted as a `resume`, which a simulation refuses because its queries are not stored. A repair needs none.

**Fix.** It is carried out, as far as the stage that was saved. It saves nothing on the way, so the ledger keeps the digest that the new state must have.

**Test.** `tests/cluster/test_saved_stages.py::test_verify_repairs_a_simulation_as_far_as_it_had_got`

**An independent attempt**, by a model, read the fix and found nothing. It killed a leader during the repair of a search, but not of a simulation.
