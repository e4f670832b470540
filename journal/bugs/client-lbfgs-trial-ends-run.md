# One trial outside an angle's domain ended a run for good

State: fixed

**Found by** independent testing of the client, by a model.

**How it showed.** L-BFGS on `ry(2 arcsin(a))` failed at step 4 as bad input, though the minimum lies inside the domain.

**Cause.** The error of evaluating a trial point was taken for an error in the input.

**Fix.** Before a step, a trial or probe at which an angle or its derivative is not finite is moved halfway back until it can be evaluated. Committing it as a rejected step was not possible, since a step needs an energy and a state. Runs that failed in this way can be resumed. A trial with too steep a derivative is a rejected step.

**Test.** `tests/api/test_awkward_training.py::test_a_trial_outside_an_angles_domain_ends_no_run`, `::test_a_probe_outside_an_angles_domain_ends_no_run`
