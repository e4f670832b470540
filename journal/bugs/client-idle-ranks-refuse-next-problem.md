# A Connection's idle ranks made it refuse the next problem

State: fixed

**Found by** independent testing of the client and the command line, by a model.

**How it showed.** A second state of 4 GiB was refused on a machine that had just held the first.

**Cause.** The client's early refusal counted the memory of its own idle ranks as taken.

**Fix.** It also asks the leader, which counts that memory as available. The early refusal is kept, since it spares
minutes of planning for a state that is far too large.

**Test.** `tests/cluster/test_following.py::test_idle_ranks_do_not_make_the_client_refuse_the_next_problem`
