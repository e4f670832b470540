"""Compiled arithmetic on local memory. Kernels know no sockets and no plans."""
