# Raising `silence_s` did not carry short steps through an outage

State: fixed

**Found by** a model, which looked into [a failed trial](cluster-timing-trials-fail-under-load.md).

**How it showed.** With `silence_s = 30` and steps of 3 s, an outage of 14 s ended the attempt, twice of twice. The manual gives that setting as the remedy.

**Cause.** A rank gave up a silent link after a fixed 7 s, or the step's time so far. Release 4f6ec22 has the same code.

**Fix.** It waits for `silence_s` less a second, from 7 s to 2 minutes, so a cut link is noticed that much later. The leader stretches `stall_s` to `silence_s`
unless a machine that it hears has a rank that waits for nobody (K165). So a hung rank is found as soon as before, unless it hangs while it waits for another.

A first version heeded only `silence_s`. An independent check by a model found that `stall_s` then ended the attempt anyway, and that a cut link was taken
for a stall, which set a sound machine aside. A second took the lesser of the two, so both had to be raised.

With `silence_s = 60`, a link's limit is thus 59 s whatever `stall_s` is, where a test had expected 7 and 29. No lower limit can bridge the outage, since a rank cannot tell it from a cut.
That test checked only the rank's side. It now also runs the leader's wait: the link shows before a stall is declared, and a hung rank is found after exactly `stall_s`.

**Test.** `tests/exchange/test_links.py::test_a_link_gets_as_long_as_a_silent_machine`, `tests/cluster/test_link_timeouts.py`, `test_silence_s_alone_decides_which_outage_ends_a_short_step` in `tests/simulation/test_cut_off_leader.py`, and the slow
`tests/faults/test_trials.py::test_a_run_with_short_steps_outlasts_an_outage_if_silence_s_allows`.
