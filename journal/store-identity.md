# Telling a store from its copies, and from its own past

## The same store at both ends

A backup has the original's label, secret and addresses. Only the last option was built. The others were ruled out by reading.

| Option | Verdict |
| --- | --- |
| Compare `location` | One store has many paths and endpoints, and two stores may have the same |
| A password for each seat, in the lease | A copy of a running store has it too |
| The caller writes a fresh object, which the coordinator reads | Exact, but a write and a removal for each connection, and a full store would take no commands |
| Compare the lease's holder and entry number | One reading. It is blind only while both leases are the same, as in a copy's first heartbeat |

A client shows its reading and the coordinator judges, so there is no further round trip, and `cluster down` still ends the nodes of earlier releases.
For agents it is the other way round. Two clusters that start from the same lease both pass at first, so the proof is needed again for each new holder, on a connection that stays open.
An agent keeps its testimony back until then. Otherwise a copy that has had steps of its own would set off the original's alarm.

It costs a client one reading for each connection, and a node one for each new leader.

## Tallies in a bucket

A tally with each commit would make three writes of two. Only reported steps need one, so the leader writes the tallies of the logs that have grown just before its high-water mark. A run that nobody follows gets one every 20 heartbeats.
Reading a name or a run costs one more request.

The label is read at the same moment, and not with each renewal of the lease, which would add a fifth request a second to an idle cluster.

## What a witness costs `open_run`

Each answer now waits for a high-water mark and for the nodes to sync it. The median of 50 answers on 8 qubits, with one node and a folder store, was taken in turn on a machine with ten times more work than cores:

| | First | Second | Third |
| --- | --- | --- | --- |
| 0.5.0 | 42 ms | 32 ms | 36 ms |
| With the mark | 81 ms | 97 ms | 75 ms |

Other changes since 0.5.0 are in these figures too. A bucket was not timed.
