"""Molecules, their qubit Hamiltonians, and circuits to train on them."""
