# Active spaces that cut a degenerate shell

**Problem.** Methane (4, 4) takes two of three filled t2 orbitals and two of three empty ones. Which two is left to the eigensolver, or to the last digit of the positions, and the energy differs by mHa.

| Option | Verdict |
| --- | --- |
| Warn | The number stays arbitrary |
| Refuse every cut | It would refuse LiH (2, 3), a common example, and Be (2, 2). Their energies do not depend on the choice, since a rotation takes each to any other |
| Choose canonically, as by the lowest CASCI energy | Not built. It is a search over several rotations with local minima, and gives a number that no other program would |
| Enlarge the space unasked | The qubits are the user's budget |
| Refuse only a cut that matters (chosen) | One more transformation of the integrals, and only if a shell is cut |

A list of harmless groups would have been long: one pi pair is harmless and two are not, and a p shell is harmless and a d shell is not. So the shell is mixed by a fixed random rotation, and the core energy and the spectra of the
one- and two-electron integrals are compared. Those do not change under any rotation within the active space.

**What is a shell.** 0.1 mHa, as Hartree-Fock already used, suits positions with five decimals. Three decimals can split a level by more, but a wide limit for all would refuse accidental neighbours, such as the sigma and pi levels of N2 near their crossing.
So the limit is 2 mHa only if the nuclei are within 0.5% of a symmetric top and PySCF finds an Abelian group.

**Orbitals that the caller brings** are input. A solved mean field has one right energy, that of its own CASCI, and gets that with a warning. This is also the way to choose a cut on purpose.
An FCIDUMP's order is part of the file. AVAS cuts by a projector's eigenvalues, which are equal within a shell.
