# A position that adopted ranks had saved was thrown away

State: fixed

**Found by** independent testing of spot machines, by a model.

**How it showed.** After any change of leader, the next loss cost the whole step: "another release or placement saved it".

**Cause.** Only sizing set the job's speeds, and an adopted job is never sized. Its position was stored without speeds, so the next placement differed.

**Fix.** The roster, which agents keep for the next leader, carries the speeds.

**Test.** `tests/cluster/test_seating.py::test_adopted_ranks_save_their_checkpoint_with_the_speeds_of_their_launch`
