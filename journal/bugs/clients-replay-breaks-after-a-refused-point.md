# `open_run` could not replay a program that had left an angle's domain

State: fixed

**Found by** independent testing of the clients, by a model.

**How it showed.** A program caught the error for such a point and went on. Run again, it was refused there with "made at other parameters".

**Cause.** A refused point leaves no step, so the replay compared it with the next stored one.

**Fix.** Before it refuses a point, `Objective` evaluates the circuit's angles there, and their derivatives if a gradient is wanted. That raises the first error again.

**Test.** `tests/api/test_open_run.py::test_a_program_that_survives_points_outside_the_domain_is_replayed`.
