"""Kernels that apply an operator to a state, and measure it."""
