"""Decides whether a stored run of a system's Hamiltonian also aims at that system's target."""

import json

import numpy as np
from msgspec.structs import replace

from qshard.api.notes import ChemistryNotes, ChosenState
from qshard.api.targets import group_of_irrep
from qshard.chemistry import Molecule, SpinLattice, qubit_map
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.determinants import reference_flips
from qshard.chemistry.symmetry import determinant_of, is_of_target, target_labels
from qshard.model.problem import Problem
from qshard.numerics.gf2 import Basis
from qshard.state.layout import mask_of

PARITIES = "target_parities"


def has_target(stored: Problem, system: Molecule | SpinLattice) -> bool:
    """Compare what a run's recipe lacks: it has an irrep's name, but not what that stands for."""
    notes = ChemistryNotes.of(stored)
    if isinstance(system, SpinLattice):  # Each circuit of `solve` first flips the spins down.
        return not notes.recipe or len(reference_flips(stored.circuit)) == system.down
    if (notes.orbitals, notes.electrons) != (system.orbitals, system.electrons):
        return False
    if stored.search and stored.space:
        qubits = qubit_map(notes.orbitals, notes.spin_order).ravel().tolist()
        states = [stored.space.reference, *(int(each.states[0]) for each in stored.search.known)]
        starts = [mask_of(k for k, qubit in enumerate(qubits) if x >> qubit & 1) for x in states]
        return bool(system.spinors or is_of_target(system, np.array(starts)).all())
    if (state := notes.state) is None:
        return not (notes.recipe and system.on_sites and system.target.multiplicity)
    if system.on_sites and state.multiplicity != system.target.multiplicity:
        return False
    reference = np.array([determinant_of(state.occupied, system.orbitals)])
    now = _parities(system)
    before = json.loads(stored.notes[PARITIES]) if PARITIES in stored.notes else now
    is_as_narrow = len(Basis(before)) == len(Basis(now)) == len(Basis(before + now))
    return is_as_narrow and bool(is_of_target(system, reference)[0]) and _has_group(state, system)


def with_target(problem: Problem, system: Molecule | SpinLattice) -> Problem:
    """Note which symmetries a molecule's target fixes, if there are any."""
    if isinstance(system, SpinLattice) or system.spinors or not target_labels(system):
        return problem
    return replace(problem, notes={**problem.notes, PARITIES: json.dumps(_parities(system))})


def _parities(molecule: Molecule) -> list[int]:
    """List the sets of spin orbitals in which the target fixes the electrons' parity."""
    up = (1 << molecule.orbitals) - 1
    return [up, up << molecule.orbitals] + [
        mask_of(np.flatnonzero(labels >> bit & 1).tolist())
        for labels, _ in target_labels(molecule)
        for bit in range(int(labels.max()).bit_length())
    ]


def _has_group(state: ChosenState, molecule: Molecule) -> bool:
    """Compare the irreps' point groups. An older run has only its state's name."""
    group, irrep = molecule.point_group, molecule.target.irrep
    if state.group or not group or irrep is None:
        return state.group == group_of_irrep(molecule)
    groups = [group] + [group.abelian] * (not axial_momentum(molecule))
    return state.name.split()[-1] in (each.irrep_name(irrep) for each in groups)
