"""Simulate and train quantum circuits on a statevector sharded over many processes."""
