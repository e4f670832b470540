"""Sandboxes, clusters and clients, with everything that they say recorded."""
