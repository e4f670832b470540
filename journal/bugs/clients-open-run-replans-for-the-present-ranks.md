# `open_run` plans anew for the ranks that it has at that moment

State: open

**Found by** independent testing of the clients, by a model.

**How it showed.** A program went on with one rank in place of four, and then asked for huge angles. From there its last digits differed from those of a twin on four ranks, and it was not told.

**Cause.** Angles that outgrow a plan's bound make `client/proposing.py` replan with the present options. The notices of that command are dropped.

**Fix.** None was tried yet. The new plan must be made for the ranks of the old one, and announced.

**Test.** `tests/open/test_life.py::test_a_program_keeps_its_bits_through_a_replan_on_fewer_ranks` is expected to fail.
