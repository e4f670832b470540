"""A store: one folder or bucket that holds all of a cluster, and outlives its machines."""
