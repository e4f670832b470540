# Five members that were starved of processor time founded no generation

State: fixed

**Found by** seed 159 of `tests/storage/histories`, with eight histories on four cores of a machine whose load was near 190 on 32.

**How it showed.** The members did not serve within the test's 150 s. Each kept calling others missing, and offered `sole-survivor`.

**Cause.** Both ends gave up a handshake between supervisors after 2 s, while a founding needs all to answer in one round. So proposals lapsed, and each new one restarted every member.
The log also had `AttributeError`s from `wire/channel.py`. A connection had been closed twice before it was accepted, and asyncio then forgets its addresses.

**Fix.** A supervisor waits four times as long as that peer's recent handshakes took, from 2 to 12 s, and goes back to 2 s once it serves. After a timeout, one background call measures the peer.
Doubling the limit at each timeout would be simpler, but would slow every round beside a paused member. A listener skips a connection that is already closed.

**Test.** `test_members_whose_every_handshake_is_late_still_found_a_generation`, `test_a_member_that_never_answers_earns_no_patience` and `test_a_caller_that_is_dropped_as_its_handshake_ends_logs_no_error`.
The original load was not repeated, and the probes of etcd itself keep their fixed 1 s.
Another model tried cold starts with every handshake 3, 6 and 11 s late. The last did not serve within 150 s, and is beyond `connect_s`. A new member and `sole-survivor` worked at 3 s.
