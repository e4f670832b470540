# Elements between two states

## Problem

[An overlap](state-overlaps.md) undoes the bra's circuit in one vector. That takes no operator between the two, and so gives no transition dipole or density matrix.
Those need both states at once, in one storage and one layout. But gate passes reorder a sector's columns as they go, and no move reorders its rows, so two plans end in layouts that cannot be joined.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Apply the operator, and undo the bra on the result | One sweep for each operator, and no density matrices |
| An ancilla that controls which circuit acts | Every gate gains a condition, and the molecular kernels for H and the density matrices no longer fit |
| Two plans, and a general move between layouts | A new kind of exchange for sectors with labels, for one use |
| **One circuit with both lists of operations, whose angles are multiplied by s and by 1 - s** | One plan, run twice. Each sweep also passes through the other's gates at the angle 0, which at most doubles it |

The circuits are joined after lowering, where a molecule's is only rotations. One more rotation takes one reference to the other, and the usual proofs then find the counts and parities that both states share.
Constant gates are written as phases, in their own eigenbasis if need be, which makes the vectors complex. Two states of one circuit need none of this.

## Measuring

A sector already had density matrices between two vectors, for the pool of ADAPT-VQE. Operators have kernels only for a mean, or for a product into lam, where the bra is.
So the vectors become their half sum and half difference in place, and the element is the difference of the two means. A complex pair repeats that with i times the bra.
On a real full vector this gives only the symmetric part of a density matrix, so there the plan is complex.

## Different orbitals

They are refused. Doing them right needs a non-unitary transformation of one state, and where the frozen cores differ it leaves the active space. Runs with a geometry are compared by their coefficients and dipole integrals,
and others by their Hamiltonians, within 1e-6.
