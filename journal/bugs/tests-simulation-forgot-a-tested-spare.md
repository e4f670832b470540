# The leader's simulation took a tested spare for an untested one

State: fixed

**Found by** seed 1004056, the only one of 3,000 new mixed seeds that failed.

**How it showed.** "A position holds the work of an untested machine", though the log showed that the machine had passed its test as a ready spare.

**Cause.** The fault was the simulation's. It noted such tests only in scenarios whose users start runs with spares. Here another user had added a spare with `resume`.

**Fix.** It also notes them once a user has made that change.

**Test.** `tests/simulation/test_seeds.py::test_seeds_that_once_broke_a_promise`
