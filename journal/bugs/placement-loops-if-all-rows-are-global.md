# Placing a sector could loop for ever if all its rows were global

State: fixed

**Found by** independent testing of the step, by a model, from the code. No real plan has shown it. Two made-up phases do.

**How it showed.** Placing never returned, and its list of remaps grew.

**Cause.** Global axes change places by way of a local bit of their side. With none, the search for the next remap returned the present layout. Spin swaps can leave such rows in another order than
a guide or the start of a repeating phase has.

**Fix.** The search ends when it makes no progress, and asserts that it meets no layout twice. The right axes are then global, and only their order differs. A guide can do without that.
A repeating phase restores it by two more spin swaps, with a shuffle between them.

**Test.** The two tests of `all_rows_global` in `tests/rank/test_rare_placements.py`
