# The trial `slow/cores/one` failed two of three runs (T2)

State: fixed

**Found by** a model, which read the records of the trial.

**How it showed.** Two more runs passed, but one took all of the five slow steps that are allowed. Its notice said that a
step of 3.24 s could take 2.39 s, and it had taken 1.61 s.

**Cause.** A machine must have cost 3 s before it is replaced. What slow cores cost in an exchange came from the forecast's
time for a byte, which put the delay at half of its size.

**Fix.** Once one machine's arithmetic is shown to be slow, its delay is also taken from the steps before and since, up to
what its slowness can explain. In the next two runs the notices gave 1.67 and 1.79 s for healthy steps of 1.75 and 1.79 s.

The second of those passed, with three slow steps. The first failed: another machine's link was named first, and the last
steps took 1.19 times as long. The host had a load of 60 on 32 cores, and other programs were seen on the trial's cores, so
that machine was probably slow. This is not shown. The trial needs cores of its own, and has not been run on an idle host.

**Test.** `tests/cluster/test_straggler_policy.py::test_slow_cores_are_judged_by_how_much_longer_the_steps_take`
