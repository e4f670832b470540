"""What a user describes: circuits, gates, angle expressions and Pauli sums."""
