"""One rank: runs a placed plan on its shards and owns its slice of the optimizer."""
