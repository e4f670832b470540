# An earlier folder made a member with a damaged log count as sound

State: fixed

**Found by** a model, which read the code, and another that then reproduced it. No release had this bug.

**How it showed.** Just after a cold start, one member lagged, one lost its disk, and one had a damaged log. The next start served without a confirmed run, and asked nobody.

**Cause.** Any sound folder counted towards the majority, also the sealed one of the generation before.

**Fix.** A member whose folder of the generation is damaged or cannot be opened does not count. A generation with a damaged log is no longer assumed never to have served.

**Test.** `tests/storage/etcd/test_unread_folders.py::test_an_earlier_folder_does_not_speak_for_a_member_whose_log_is_damaged`.
