# Home as a stop, and lending psi
