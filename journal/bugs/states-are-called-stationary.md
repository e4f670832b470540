# `solve --states` warns of a stationary start that it does not leave

State: open

**Found by** independent testing of chemistry, by a model.

**How it showed.** Each such ADAPT-VQE run had the warning, and repeated its first energy. It took four to seven more steps than with 0.4.1. No value was wrong.

**Cause.** `_verdict_on_start` counts the parameters that choose among the starts, although they cannot move. The first round then begins its optimizer afresh.

**Fix.** None was tried yet. Count only the parameters that can move. Stored runs must keep their bits.

**Test.** `tests/open/test_chemistry.py::test_a_run_of_several_states_is_not_said_to_leave_a_stationary_start` is expected to fail.
