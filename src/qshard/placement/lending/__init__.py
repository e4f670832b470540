"""Which rank computes which block of a pass that lends psi, and in which round."""
