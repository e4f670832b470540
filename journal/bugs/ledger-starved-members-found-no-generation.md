# Five members that were starved of processor time founded no generation

State: open

**Found by** seed 159 of `tests/storage/histories`, with eight histories on four cores of a machine whose load was near 190 on 32.

**How it showed.** The members did not serve within the test's 150 s. Each kept calling others missing, and offered `sole-survivor`.

**Cause.** Probably that a supervisor counts as missing when it takes over `ASK_S`, 2 s, to answer, while a founding needs all to answer at once. This was not isolated.
The log also has `AttributeError`s from `wire/channel.py`, where a connection had closed before it was accepted.

**Fix.** None. A time limit that grows while no founding succeeds was not tried.

**Test.** None.
