# `verify --repair` of a spectrum deleted all its saved vectors, and said "Repaired"

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One bit was flipped in one of 32 files. The repair removed all 32, and computed nothing. A running spectrum that met a bad file also gave up all its vectors.

**Cause.** A procedure was told only that some file was damaged.

**Fix.** It is told which saves are (`damaged_attempts`). A spectrum repeats only their recurrences, compares them with the ledger and saves them again. A damaged vector stays named until then, so a new leader finds it again. An image is made again when it is next needed.

**Test.** `tests/api/test_spectra.py`: `test_a_damaged_file_costs_only_its_own_recurrence`
