# A tiny job measured the cores as a hundred times too slow

State: fixed

**Found by** CI, in which `tests/cluster/test_storage_option.py::test_a_small_job_takes_one_slot_unless_it_is_told_otherwise` failed once.

**How it showed.** A run of ten qubits with `--min-ranks 2` took four ranks for two. It had announced "cores of speed 0.009". The cluster kept that figure for an hour, and sized and placed all jobs by it. No number was wrong.

**Cause.** The first job that spans machines times a few of its own passes against their forecasts. At ten qubits a pass takes a microsecond, and the call that runs it about a hundred. The same cores measured 0.008 at 10 qubits, 0.2 at 14, and 0.4 to 0.5 from 16 on.
With cores so slow, four ranks are forecast to be quicker than two on some networks, and the measured network varies with the load. So the test was right, and the product wrong.

**Fix.** Passes that are forecast to take under 0.2 ms do not count. If none is left, the cores count as reference cores, as they already did for a job without local passes.
With a network of 1.3 Gbit/s and 0.3 ms put in place of the measured one, the test failed in each run without the fix, and passed with it.
Of 1,000 random networks, from 10 kB/s to 30 GB/s and with round trips from 10 µs to 1 s, that run now takes two ranks on all. With a speed of 0.009, it took four on 138 of 1,000.

**Wrong guess.** That the test should be given fixed speeds. That would have hidden the fault.

**Test.** `tests/rank/test_probe.py::test_the_cost_of_calling_a_short_pass_is_not_taken_for_slow_cores`, which sets the times itself.
