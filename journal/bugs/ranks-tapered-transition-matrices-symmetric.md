# Transition density matrices of a real run with tapered storage were only their symmetric part

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** `transition(..., density_matrices=True)` between two states of LiH, trained with the Pauli pool, gave -0.475 for an element of 0.152. Overlaps and operators were right.

**Cause.** Without a sector, matrices between two states come from means in their mixtures, and real mixtures show only the symmetric half. The planner made the vectors complex for that, but only after the branch that returns tapered shapes.

**Fix.** Those tapered shapes are complex too. Ranks also refuse such a query on any real shape without a sector, so that no other planner can lose half of a matrix in silence.

**Test.** `tests/api/test_pairings.py`, which pairs circuits, runs in each storage, one of several states and stored vectors with each other.
