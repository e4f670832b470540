# The client's own memory is in no forecast

State: open

**Found by** independent testing under limits of memory, by a model.

**How it showed.** A client that had planned a search of 27 orbitals without symmetry held about 1 GiB.

**Cause.** The forecast is worked out from the finished plan, so the client has spent that memory before it has any figure.

**Fix.** None. It would take a second model, of the planner itself. Nodes of a standing cluster are not affected.

**Test.** An expected failure in `tests/cluster/test_stated_limits.py`. A first test did not fail, since the wide search's machines need as much as its client.
A small active space of many orbitals shows it: `plan` gave 512 MiB, and the client took 3,112 for an FCIDUMP of 80 orbitals, and 791 for N2 in aug-cc-pVQZ. A circuit of 100,000 gates took 292.
