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

**Orbitals that the caller brings.** We first took them as input with one right energy, and only warned. But a size says nothing of which orbitals of a shell are meant, and the caller's eigensolver is as arbitrary as ours.
Methane (4, 4) changed on turning by 1 mHa from an FCIDUMP, 13 mHa from a loaded `Molecule`, 20 mHa from GHF and 4 mHa from X2C. So a size is judged for every source, and a list of the caller's orbitals, or a CAS object, is the choice on purpose.
Their shell must be one in the Fock matrix itself: equivalent bonds have equal diagonals, and `mo_energy` is stale after a sort. Spinors and bands at one k-point are refused without the mixing, which would cost a second set of their costly integrals.
Equal levels at different k-points cannot mix, and keep the order of the points. Two decimals split a shell by more than 2 mHa (benzene, ammonia), and were at first taken as a real distortion. [Now the lost operations find those](bugs/cut-shell-with-two-decimals.md). AVAS cuts by a projector's eigenvalues, which are equal within a shell.
