"""Optimise the orbitals of methylene's two lowest singlets, and get the forces. It resumes."""

import qshard

methylene = qshard.load_molecule(
    "C 0 0 0; H 0 0.87 0.69; H 0 -0.87 0.69", basis="6-31g", active_space=(6, 6), irrep="A1"
)
found = qshard.exact(methylene, optimize_orbitals=True, weights=[3, 1], run="runs/methylene")
print(f"forces in hartree a bohr:\n{-found.nuclear_gradient.round(5)}")
print(f"gap: {found.energies[1] - found.energies[0]:.6f}, lowest: {found.energies[0]:.7f}")
