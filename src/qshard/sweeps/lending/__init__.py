"""Runs the pass that lends psi to the stops of a Hamiltonian."""
