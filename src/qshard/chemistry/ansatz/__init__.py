"""Circuits to train on a molecule, each with its starting parameters."""
