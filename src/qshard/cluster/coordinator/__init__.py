"""The leader: membership, the queue, epochs and commits."""
