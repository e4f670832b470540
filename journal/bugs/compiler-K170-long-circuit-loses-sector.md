# A long transpiled circuit loses the sector that 0.3.0 kept (K170)

State: open

**Found by** a model that read [the fix that causes it](compiler-rebuilding-noise-uncounted.md).

**How it showed.** From about 260,000 gates, transpiled Pauli evolutions are stored in full, with a warning, and may then be refused for memory.

**Cause.** As written, such a circuit leaves its sector by its gates' rounding errors. Keeping the sector drops them, and the sum of their sizes passes the promised 2.1e-11. Release 0.3.0 did not count them, and could be off by more than 1e-10.

**Fix.** None. Most such errors cancel: for 842 gates the bound was 2.5e-13, and the true change 1.5e-14. But whether they do depends on the state and the angles, so only simulating the full vector could show it. A larger budget would weaken a promise. The circuit as it was before transpiling keeps its sector.

**Test.** `tests/compiler/test_lost_room.py::test_rounding_errors_that_cancel_between_blocks_cost_no_sector` is expected to fail.
