# CASSCF of H2S with `FciSolver` ended above PySCF's own

State: cannot be fixed here

**Found by** independent testing of `FciSolver`, by a model.

**How it showed.** CASSCF(4, 4) ended 13.7 mHa higher, and the case was taken out of a table. In 6-31G it now ends 17.0 mHa higher, and
PySCF's solver stays there too when it is given those orbitals.

**Cause.** The orbital surface, not the solver's energy. The start is symmetric, and with `symmetry=True` both solvers stop at one point, 28
mHa above the lowest. Without it rounding breaks the symmetry, and the path crosses a plateau with several stationary points. The two
solvers answer PySCF's inner iterations differently, so their paths differ. Hartree-Fock near dissociation has the same nature: its search
is local, and the manual says so.

**Fix.** None is possible in a solver that is only handed integrals. We expected that the same random push of the orbitals would lead both
to the same minimum, and it does not: of 8 pushes, PySCF's solver converged in 4 and `FciSolver` in 2, all to the lowest point. The others
had `converged` false. The case is a test again, of what can be demanded.

Water's six electrons in four orbitals end 7 mHa higher for the same reason. `FciSolver` stays at the symmetric point, where PySCF's solver
ends with `symmetry=True` and stays when it is given those orbitals. PySCF's CASCI confirms the energy there to 3e-10.

**Test.** `tests/adapters/test_pyscf_minima.py`
