# A damaged etcd database was copied to the members that replaced the others

State: fixed

**Found by** independent testing of the ledger, by a model.

**How it showed.** One bit flipped in one member's database. The other two later got new disks, one after the other, and
every step since the flip was gone.

**Cause.** Nothing compared the members, and a new one copies the leader's database.

**Fix.** Each supervisor compares all keys with the other members, a page at a time and each page at one revision, after
a start and every hour. An outvoted member sets its files aside and joins anew. A newcomer joins only while those that
serve agree. On a tie nobody is dropped, and the manual says how to choose. A value that passes its own hash is not
outvoted by two that fail it, as far as it fits one part of 512 KiB. The cost: each hour, each node reads the database
from a majority of the members.

Two gaps showed afterwards. A member that is far behind is sent the leader's database too, and would have outvoted the
sound one. It now waits like a newcomer. If it was running, it leaves again, and has no vote in a comparison meanwhile.
And damage to a running member would have waited for the hour, so revisions are compared every second.

Two more were closed later: [a fresh copy's vote](ledger-fresh-copy-votes-in-reads.md), and
[a returning member's copy](etcd-returning-member-copies-damage.md). The finder's script destroys a second disk within a second of
the damaged member's replacement. In one of eight runs it then found no quorum and gave up, as it must if that member has not joined yet.

**Test.**
`tests/storage/etcd/test_damaged_members.py::test_a_member_whose_database_is_outvoted_joins_afresh_but_not_beside_a_tie`,
`tests/storage/etcd/test_damaged_members.py::test_no_confirmed_step_is_lost_or_hidden`.
