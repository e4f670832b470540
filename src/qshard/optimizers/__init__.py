"""Optimizers as pure functions on one rank's block of parameters."""
