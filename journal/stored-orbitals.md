# The same command in the run's own orbitals

**Problem.** The same command must resume its run, and another molecule must be refused. For a geometry, qshard ran Hartree-Fock again and compared the integrals. But that result follows the processor's rounding.

| Option | Verdict |
| --- | --- |
| Match the two solutions by signs, turns within a level and images of the point group | What 0.4.1 did. Each mended case showed another: loose convergence, another solution, atoms that AVAS names |
| A wider tolerance | A weak field would pass as rounding, and another solution would still be refused |
| Trust the command's words alone | A changed file behind the same name would get the old run's answer |
| Note the request, and compute the integrals in the stored orbitals (chosen) | Nothing is matched, and the full comparison of the Hamiltonians still follows |

The request is what chooses orbitals and state: charge, spin, active space, determinant, multiplicity and irrep. Atoms and basis are compared as before. The note also has what Hartree-Fock's solution had made of the request,
which is the group, the labels and the reference. With those, an irrep, a quarter turn of a Pi state and orbitals that have changed places need no code of their own. A run that relaxes has stored its empty orbitals too.

**Only text.** A `Mole` can carry terms that the stored keywords lack, and the bare integrals would then match a run that they should not.

**A molecule in the caller's hands** may be combined with the run's density matrices. Swapping its orbitals would make that wrong in silence, so it is taken only if the integrals stay within 1e-4, as for an image or a loose convergence.

Hartree-Fock still runs on every call. It gives the shapes and the early refusals, and the old matching serves runs that have no note.
