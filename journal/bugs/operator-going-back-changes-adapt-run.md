# 4f6ec22 accepted a newer ADAPT-VQE run, and changed its end

State: fixed

**Found by** independent testing of the operator's tools, by a model.

**How it showed.** One step under 4f6ec22 in between made a run end after 53 steps and not 69, with another energy.

**Cause.** We had added fields within format 3, taking older readers to be correct without them. But an older writer drops them, and it would also ignore a plan's `drift`.

**Fix.** This release writes format 4, which 4f6ec22 refuses. So a run or cluster that this release has written to cannot go back; nothing else in the files changes.

**Test.** `tests/storage/test_envelope.py::test_a_reader_of_format_3_refuses_a_new_run`
