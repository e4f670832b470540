# `export` on a full disk left a cut file

State: fixed

**Found by** a review of the code, by a model.

**How it showed.** With `--force`, a new circuit could also lie beside the old parameters.

**Cause.** Each file was written in place.

**Fix.** All are written beside their places, and renamed only then.

**Test.** `test_a_full_disk_leaves_the_earlier_files_whole` in `tests/cli/test_export.py`
