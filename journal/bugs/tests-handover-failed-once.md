# A test of handovers failed once under load

State: not reproduced

**Found by** CI on a crowded machine. The trace was lost.

**How it showed.** `tests/cluster/test_replacing.py::test_every_kind_of_run_is_handed_over` failed. Which assertion is unknown.

**What was tried.** It passed 20 times out of 20:

| Runs | Conditions |
| --- | --- |
| 9 | Six clusters on one core |
| 3 | Random stops of up to 2.5 s, of the coordinator, of agents and ranks, or of all |
| 2 | The coordinator's syncs delayed by up to 0.5 s often, or by up to 4 s rarely |
| 2 | One machine's job servers and ranks stopped for 0.3 s at a time, with short breaks |
| 4 | Stops and delayed syncs together, beside busy loops |

**Guesses that none of these confirmed.** A lapsed lease, a launch on one rank while the last job still held its room, or a machine that was judged slow would each add an epoch, which the test forbids.

**Fix.** None. The test is unchanged.
