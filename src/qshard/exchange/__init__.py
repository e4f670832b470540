"""All movement of amplitudes: within a shard, between ranks, and small collectives."""
