# The client's own memory is in no forecast

State: open

**Found by** independent testing under limits of memory, by a model.

**How it showed.** A client that had planned a search of 27 orbitals without symmetry held about 1 GiB.

**Cause.** The forecast is worked out from the finished plan, so the client has spent that memory before it has any figure.

**Fix.** None. It would take a second model, of the planner itself. Nodes of a standing cluster are not affected.

**Test.** None. One was tried, but that client stayed within what `plan` gives a machine for the same search. No case is known in which it does not.
