"""Arithmetic that gives the same bits on every CPU, and the compiler settings behind it."""
