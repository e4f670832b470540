# Raising `silence_s` did not carry short steps through an outage

State: fixed

**Found by** a model, which looked into [a failed trial](cluster-timing-trials-fail-under-load.md).

**How it showed.** With `silence_s = 30` and steps of 3 s, an outage of 14 s ended the attempt, twice of twice. The manual gives that setting as the remedy.

**Cause.** A rank gave up a silent link after a fixed 7 s, or the step's time so far. Release 4f6ec22 has the same code.

**Fix.** It waits at least `silence_s` less a second, up to 2 minutes. The default stays at 7 s. With a higher setting, a cut link is noticed that much later.

**Test.** `tests/exchange/test_links.py::test_a_link_gets_as_long_as_a_silent_machine`, and the slow
`tests/faults/test_trials.py::test_a_run_with_short_steps_outlasts_an_outage_if_silence_s_allows`.
