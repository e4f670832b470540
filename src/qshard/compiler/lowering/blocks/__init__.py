"""Rebuilds a circuit that conserves the number of ones from operations that each conserve it."""
