# Tests went on before their workers had joined

State: fixed

**Found by** reading the tests for failures that come only now and then, by a model.

**How it showed.** With a worker that greeted its leader late, `test_a_small_job_takes_one_slot_unless_it_is_told_otherwise` found one spare for three.

**Cause.** `StandingCluster.start` returned once a node had a connection. A leader waits for machines that load their kernels, but cannot know of one that has not greeted it.
Any test that counts ranks or machines could meet this, as [one had](tests-deletion-before-a-node-joined.md).

**Fix.** While somebody leads, `start` waits until the leader lists the new workers. It does not wait for coordinators, which tests often start without a quorum.

**Test.** That one. With a greeting that was 25 s late, it failed without the wait and passed with it.
