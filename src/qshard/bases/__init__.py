"""Rotated orbital bases, and the weights that write a molecule's real integrals in them."""
