# `cluster import` of a cluster on several machines copied no amplitudes, and succeeded

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** The old cluster's workers saved on their own disks. The import gave a warning and exit code 0, with none of 82 files. A script that then released those machines would have destroyed the only copies.

**Cause.** The import looks only at its own machine's disks, counted what it missed as no failure, and kept no part of a state.

**Fix.** Missing amplitudes fail the command. The files that it finds stay, so repeating it on each machine brings the rest. It still does not fetch them over the network.

**Test.** `test_missing_amplitudes_are_named_and_a_repeat_brings_the_rest` in `tests/cluster/test_moving.py`.
