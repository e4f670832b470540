# A silent receiver of a handover was blamed for a stall

State: fixed

**Found by** the leader's simulation, in seed 306,602.

**How it showed.** A leader was cut off during a handover, and set the sound receiver aside as a machine that "keeps failing". That cost only time.

**Cause.** Before it judges a stall, the leader gives up the machines that have long been silent. It looked only at those with ranks, and a receiver has none yet. A stall counts for more than a loss.

**Fix.** It also looks at the machines of the handover's stage.

**Test.** `tests/simulation/test_seeds.py::test_a_silent_receiver_of_a_handover_is_lost_and_not_blamed_for_a_stall`
