# The notice that `plan` asks for was too short for two withdrawals in one step (K166)

State: fixed

**Found by** [a run of 38 qubits](../large-runs-0.4.0.md), by a model.

**How it showed.** They needed 155 s, where `plan` had asked for 92.

**Cause.** The forecast allowed for one pause, whatever `--burst` was. A machine whose spare misses that pause waits for its end, and for the next pause point.
That this happened in the run is inferred from its times. Its links were also a third slower than the forecast assumed.

**Fix.** With `--burst` of 2 or more, the notice allows for two pauses, which is 179 s in that case. The run was not repeated.

**Test.** `tests/forecast/test_churn.py::test_the_notice_covers_the_second_of_two_withdrawals`
