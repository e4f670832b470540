"""Finds which state is wanted, and what a circuit needs to reach it."""
