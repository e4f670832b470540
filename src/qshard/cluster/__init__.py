"""Coordinators, node agents and their client: who runs which ranks, and what follows a failure."""
