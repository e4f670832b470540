"""Relaxes a molecule's orbitals at fixed density matrices, with the same bits on every machine."""
