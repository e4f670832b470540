"""Kernels that read a whole state: its digest and norm, and queries on it."""
