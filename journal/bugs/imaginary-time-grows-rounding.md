# Imaginary time let rounding grow into a lower state, in silence

State: partly fixed

**Found by** an independent attempt (by a model). Under 5 X0 + X1 the state |++⟩ has the energy 6 at all times. `evolve` gave 6 at the time 1, 5.87 at 3 and -6 at 10.

**Cause.** exp(-Ht) multiplies a state that lies d lower by exp(t d), and rounding puts 1e-16 of it there. The storage prevents that only for electron counts and irreps, and not for total spin or other symmetries. No method in floating point avoids it.

**Fix.** exp(`log_norm` + t E) estimates the part of the start from which a row's state has grown. Below 1e-10, which is a start's accuracy, `evolve` warns. The guide gives the limit on t d.

**Open.** A row in which the lower state is still small, as at the time 3, passes without a warning. A bound needs the true lowest energy of the storage. The proven one lies so far below that it would refuse most sound uses.

**Test.** `tests/api/test_evolution.py::test_imaginary_time_warns_of_a_state_that_has_grown_from_rounding`
