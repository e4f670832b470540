# Five members that were starved of processor time founded no generation

State: fixed

**Found by** seed 159 of `tests/storage/histories`, with eight histories on four cores of a machine whose load was near 190 on 32.

**How it showed.** The members did not serve within the test's 150 s. Each kept calling others missing, and offered `sole-survivor`.

**Cause.** Both ends gave up a handshake between supervisors after 2 s, while a founding needs all to answer in one round. So proposals lapsed, and each new one restarted every member.
The log also had `AttributeError`s from `wire/channel.py`. A connection had been closed twice before it was accepted, and asyncio then forgets its addresses.

**Fix.** A supervisor waits four times as long as that peer's recent handshakes took, from 2 to 12 s or a little over `connect_s`, and goes back to 2 s once it serves. After a timeout, one background call measures the peer.
Doubling the limit at each timeout would be simpler, but would slow every round beside a paused member. A listener skips a connection that is already closed.

**Test.** `test_members_whose_every_handshake_is_late_still_found_a_generation`, `test_a_member_that_never_answers_earns_no_patience` and `test_a_caller_that_is_dropped_as_its_handshake_ends_logs_no_error`.
The original load was not repeated, and the probes of etcd itself keep their fixed 1 s.
Another model tried cold starts with every handshake 3, 6 and 11 s late. The last did not serve within 150 s, and is beyond `connect_s`. A new member and `sole-survivor` worked at 3 s.

**A longer `connect_s` did not help at first.** The limit was a fixed 12 s, and it decays before it is used, so no handshake over 10.8 s ever counted. The members said only that the others were missing.
The limit now follows `connect_s`, and the message names that. With handshakes of 9 s a cold start served after 53 s, and with 11 s and `connect_s = 30` after 63 s.
The test is `test_a_member_is_reached_if_its_handshakes_fit_in_connect_s`.

**Beyond `connect_s` (K140)** a cold start still waits, which has an expected failure in `tests/cluster/test_stated_limits.py`. [At a load of 200](cluster-K138-audit-on-starved-cores.md) five members
founded nothing in four minutes, and served 3 s after the load had ended. A longer limit would gain nothing there, since members that were running already did not serve either.
Nor would it help where only handshakes are slow. Agents give theirs up after half of `connect_s`, and clients after a quarter, so nobody could reach a leader of that generation.
Lifting all those limits would let callers without the secret hold a port for longer. A higher `connect_s` does that for those who need it, and the members' message names it.
