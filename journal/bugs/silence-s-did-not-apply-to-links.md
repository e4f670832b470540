# Raising `silence_s` did not carry short steps through an outage

State: partly fixed

**Found by** a model, which looked into [a failed trial](cluster-timing-trials-fail-under-load.md).

**How it showed.** With `silence_s = 30` and steps of 3 s, an outage of 14 s ended the attempt, twice of twice. The manual gives that setting as the remedy.

**Cause.** A rank gave up a silent link after a fixed 7 s, or the step's time so far. Release 4f6ec22 has the same code.

**Fix.** It waits for the lesser of `silence_s` and `stall_s`, less a second, from 7 s to 2 minutes. So raising both works, and a cut link is then noticed that much later.
Raising `silence_s` alone still does not.

A first version heeded only `silence_s`. An independent check by a model found that `stall_s` then ended the attempt anyway, and that a cut link was taken
for a stall, which set a sound machine aside. To tell the two apart, the leader would have to hear which links are silent.

**Test.** `tests/exchange/test_links.py::test_a_link_gets_as_long_as_a_silent_machine`, `tests/cluster/test_link_timeouts.py` for the lesser of the two, and the slow
`tests/faults/test_trials.py::test_a_run_with_short_steps_outlasts_an_outage_if_silence_s_allows`, whose case with `silence_s` alone is expected to fail.
