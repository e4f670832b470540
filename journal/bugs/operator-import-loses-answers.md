# `cluster import` replaced intact answers by a gap

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** A page of answers was damaged in the old cluster, and the import was repeated. It succeeded, and the store lost answers 1 to 64. A first import of such an evolution succeeded too.

**Cause.** Neither the test of containment nor the list of losses read the answers.

**Fix.** Both do now. A run that advances takes the pages that its source has lost from the run that it replaces. If that has only a part of such a page, the import adds a fork instead. Lost answers are also mended from an earlier copy, and any gap that remains fails the command.

**Test.** The first three tests in `tests/cluster/test_moving.py`.
