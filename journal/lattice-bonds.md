# Lattices on any bonds, and correlations

**Problem.** The models had only nearest neighbours on grids. The Néel state and the singlets of `hva` followed the sites' numbers, which say nothing about a list of bonds.

## The total spin in `hva`

Exchange gates keep the total spin, so a circuit that starts from singlets can only find a singlet. Lieb and Mattis prove that this is right for a plain antiferromagnetic grid. Other graphs can have any spin.
These are errors in J after 200 steps, from single runs:

| Lattice | Fixed dimers, one angle a bond | Trained dimers, ZZ apart | The same, weak pairs start between singlet and triplet | `adapt` |
| --- | --- | --- | --- | --- |
| 4×3, J2 = 0.5 | 0.0008 | 0.0007 | 0.0007 | 0.0003 |
| Kagome, 12 sites | 0.062 | 0.064 | 0.064 | 0.034 |
| Triangular, 4×3 | 0.045 | 0.055 | 0.055 | 1e-6 |
| Diamond chain, 10 sites, a ferrimagnet | 0.52 | 0.52 | 2e-5 | 0.0002 |
| Chain of 10, J = -1, J2 = 0.1 | 0.23 | 0.001 | 0.001 | 3e-5 |
| Chain of 10, J = -1 | 0.45 | | 0.007 | 0.0004 |

The third was chosen. The wrong guess was that free angles alone would do: the ferrimagnet stayed in the singlet's minimum. So a dimer's starting angle is scaled by its coupling over the strongest one at its sites.
The last row was a fault of the plain grid too, since a product of triplets has a fixed mixture of spins. Plain antiferromagnetic grids keep the first form, which has half the angles.

Hubbard's `hva` shares its angles between the spins of a closed shell, and stays a singlet. On a star of four sites it ends 0.34 t above the triplet, and `solve` says that it has not converged. `adapt` finds the triplet.

## Files of bonds

Sites counted from 1, and bonds listed in both directions, are both common. Guessing would add a free spin or double a coupling in silence, so each is refused.

The first reader took each line alone, and let any line leave out its strength. That [misread tables](bugs/bond-tables-were-read-by-position.md), so a file now has one set of columns.

## Correlations

For electrons they are elements of the density matrices by spin, so the ranks need no new request. For spins each pair has two observables. On a periodic 6×4 lattice those 576 took 5 s on three shared cores,
and 2 s to plan. A kernel of their own was not built, since a run measures them once.
