"""Linear algebra on sharded vectors in their resting layout, checked for damage."""
