"""Circuits and Hamiltonians to time, generated from their names."""
