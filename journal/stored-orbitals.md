# Storing the orbitals

## Problem

A geometry's density matrices were in orbitals that nobody could get. With those of a new Hartree-Fock calculation, LiH at 2.4 Å had a dipole of
5.94 D for 6.12, and an energy 58 mHa off.

## Where they go

| Option | Why, or why not |
| --- | --- |
| Keep PySCF's signs | They vary between machines, as do degenerate orbitals, and qshard may find another Hartree-Fock solution |
| A new object of the run | Every copy, import and repair of a run would have to know it |
| A note of the problem | Chosen. It is saved, checked and copied with the Hamiltonian that it belongs to, and optimised orbitals will change both together |

The note has its own key, so that reading the other notes does not decode it. `train` stores none: its problem's hash is the run's identity, and
must not gain bits that depend on the machine. `solve` compares recipes, which leave the orbitals out, so earlier runs resume. Dropped empty orbitals
are not stored, since they grow with the square of the basis, and any orthogonal complement serves.

## The dipole

It is measured as three one-body observables beside the number and the spin. The density matrices would give it too, but the engine computes the
two-particle one along with the other.

A surprise: a molecule that is moved or turned can have the same Hamiltonian, so `solve` resumes its run, but an ion's dipole then differs. So `solve`
measures in the orbitals that it was given whenever those are not the stored ones. That also gives earlier runs their dipole.
