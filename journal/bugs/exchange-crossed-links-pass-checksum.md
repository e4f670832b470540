# Without encryption, chunks that changed places between links passed their checksums

State: fixed

**Found by** independent testing of the ranks and their exchange, by a model.

**How it showed.** A faulty relay delivered two intact chunks on each other's connections. Amplitudes were wrong, and the norm was right.

**Cause.** Every link and direction counted its records from zero, so a tag did not say where its record belonged.

**Fix.** Each direction counts on from a number derived from the handshake's key. It costs nothing. The test of forgeries assumed a count from zero for its unencrypted control, so it now gives the forger the starting count.

**Test.** `tests/exchange/test_encryption.py::test_chunks_that_return_to_their_sender_are_refused`, `::test_chunks_from_an_earlier_link_with_the_same_label_are_refused`
