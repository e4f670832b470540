# Imaginary time let rounding grow into a lower state, in silence

State: fixed

**Found by** an independent attempt (by a model). Under 5 X0 + X1 the state |++⟩ has the energy 6 at all times. `evolve` gave 6 at the time 1, 5.87 at 3 and -6 at 10.

**Cause.** exp(-Ht) multiplies a state that lies d lower by exp(t d), and rounding puts 1e-16 of it there. The storage prevents that only for electron counts and irreps, and not for total spin or other symmetries. No method in floating point avoids it.

**Fix.** The ranks bound each row's error before it is committed, and the run fails with the cause if the bound passes 1e-10. [The decision](../evolution.md#errors-that-imaginary-time-grows) has the options.
A first attempt only warned once the lower state had taken over, and so let the row at the time 3 pass.

**Test.** `tests/api/test_evolution.py::test_imaginary_time_stops_before_a_row_that_rounding_has_spoiled`, and the two after it.
