# With several slots a node, `--spares` left no machine idle

State: fixed

**Found by** independent testing of spot machines, by a model.

**How it showed.** Four ranks lay 2, 1, 1 on three nodes of two slots. Nothing was handed over, and the saved position did not fit the next launch.

**Cause.** Every machine got a rank before any got a second, but only an idle machine can take ranks over.

**Fix.** `Seating` deals the ranks for both the sizing and the allocation. It keeps whole machines idle for the spares, as far as the ranks fit on the others. Those ranks then share fewer machines' cores.

**Test.** `tests/cluster/test_seating.py::test_spare_slots_lie_on_an_idle_machine_that_takes_ranks_over`.

Launches in the leader's simulation changed with this group of fixes, so seeds 306602 and 412698 no longer reach the two stalls for which they were pinned. Both still run, and must break no promise.
`tests/cluster/test_stalled_handovers.py` now forces those stalls.
