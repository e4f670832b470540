# Keeping psi for the adjoint
