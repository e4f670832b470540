# With two faulty machines, or one that failed at random, a sound one was set aside (K20)

State: partly fixed

**Found by** a model, which tried a known limit of the search for a faulty machine on a real cluster.

**How it showed.** With two of six nodes armed to change an amplitude, a third node was quarantined first. In a model of
eight machines and 150 trials each, a sound one was set aside 79 times with two faulty ones and a job that needs four,
and 40 times with one that fails three attempts in ten.

**Cause.** The search halved its suspects, and blamed whichever was left. That assumes one culprit that always fails.
A first fix only kept absent machines out of the search, which needs a job that can spare most.

**Fix.** `fault_search.py` keeps every failed group, and leaves out the machines that best explain them all. Only
successes clear a machine. One is blamed only for a failure beside cleared ones, and only after the job has long gone
well without it. The two counts are now 0 and 1. A fault that shows at random can never be ruled out, so no search gets
to 0. The quarantine comes one failed attempt and at least nine steps later, during which the machine is left out already.

No search can be sure to end in time if the job can spare very few machines: two faulty ones among eight, with two to spare,
leave 28 pairs to try in 21 attempts. The run then ends as `failed`, no machine is blamed, and `resume` goes on with the search (K143).
More attempts would break promise 10, and the pairs grow with the square of the machines.

We looked for a better order of trials, and there is none. A failure rules out only the one choice of machines to leave out, and once it has begun the search makes no choice twice.
Of those 28 cases, 10 need more than one command, and the worst takes 30 failures. One faulty machine among 32, with one to spare, takes up to 34.
A lower `--min-ranks` shortens the search, if the state fits fewer machines: with two to spare, that one is avoided within 18.

**Test.** `tests/cluster/test_fault_search.py`. The last test there is expected to fail.
