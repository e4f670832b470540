"""Kernels that move amplitudes and never change them."""
