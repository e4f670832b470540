# A `resume` with new options that a process limit refused had stored them

State: fixed

**Found by** independent testing of the changes to the leader, by a model.

**How it showed.** A run that was done at 5 of 5 showed as refused at 5 of 900, and a plain `resume` was refused too.

**Cause.** A limit is met only at the launch, and only a new plan was taken back then.

**Fix.** The old length and options are stored again too. The state stays `refused`, with the cause, since clients that reconnect read the outcome there. A run that is training is not sized first: new options are an order to it, and it waits for those ranks as after a loss.

**Test.** `tests/cluster/test_storage_option.py::test_options_that_meet_a_limit_give_way_to_the_old_ones`
