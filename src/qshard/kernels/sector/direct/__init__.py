"""The kernels of a direct exchange: one rotation whose partners may lie on other ranks."""
