# The same command does not store the lost problem of some runs of 0.4.0

State: open

**Found by** independent testing of upgrades, by a model.

**How it showed.** With both copies of the problem lost, 3 of 24 kinds of run were refused: two of `solve` and one of `exact`, each with `--states 2`. The message promised that the same command would mend them.

**Cause.** The rebuilt problem must have the stored hash, and this release builds those otherwise.

**Fix.** None, since it would need the old code, with its wrong answers. The messages now name the release that began the run.
In all three cases, 0.4.0 mended the run after this release had refused it.

**Test.** The expected failure `tests/api/test_damaged_problem.py::test_the_same_command_mends_a_search_of_an_earlier_release`
