# An expected failure passed if its node joined late

State: fixed

**Found by** reading the tests for failures that come only now and then, by a model.

**How it showed.** With a node that joined its leader a quarter of a second late, `test_a_restored_copy_spares_the_files_of_an_original_that_was_never_upgraded` passed.
It is a strict expected failure, so that fails the suite.

**Cause.** The test deleted a run as soon as the node had dialled. A leader that has no node yet answers at once, and the files go when one joins. The test had looked by then.

**Fix.** It waits until the node has joined. It fails as expected with delays of 0, 0.5 and 1.5 s.

**Test.** That one, in `tests/cluster/test_lost_files.py`.
