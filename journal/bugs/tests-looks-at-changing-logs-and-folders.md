# Tests could miss a line of a log, or fail on a folder that had just gone

State: fixed

**Found by** reading the tests for failures that come only now and then, by a model. Neither was seen in CI.

**How it showed.** `Path.glob` of Python 3.11 raised `FileNotFoundError` when a folder was removed between its listing and its reading. The loss of a line was not forced.

**Cause.** Tests polled with it for the removal of those very folders. Seven others polled `capfd.readouterr`, which reads the log and then empties it, and so loses what a node writes in between.

**Fix.** The first use `found_in`, which passes over a folder that has gone. The others use `logged`, which only reads. No assertion changed.

**Test.** Those tests.
