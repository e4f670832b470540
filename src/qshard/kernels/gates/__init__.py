"""The forward and adjoint sweeps' arithmetic."""
