"""Warns when a circuit was evidently not written for the molecule that it is given."""

from typing import get_args

import numpy as np

from qshard.api.connection import log
from qshard.arithmetic.operations import LoweredCircuit
from qshard.chemistry import Molecule, SpinOrder, qubit_map, reference_qubits
from qshard.chemistry.determinants import reference_flips
from qshard.compiler.lowering.conservation import conserves
from qshard.compiler.lowering.lower import lower
from qshard.errors import InputError
from qshard.model.circuit import Circuit


def check_circuit_fits(circuit: Circuit, molecule: Molecule, spin_order: SpinOrder) -> None:
    """Looks at the circuit's width, its first determinant and the counts that it conserves.

    These are warnings, since ancillas and ions are legitimate. Nothing is simulated.
    """
    if circuit.qubits != molecule.qubits:
        sizes = (
            f"the circuit has {circuit.qubits} qubits, but the molecule's {molecule.orbitals} "
            f"orbitals need {molecule.qubits}"
        )
        if circuit.qubits < molecule.qubits:
            raise InputError(sizes)
        log.warning("warning: %s. Only the first %d are measured.", sizes, molecule.qubits)
        return
    [other_order] = set(get_args(SpinOrder)) - {spin_order}
    reference, other_reference = (_reference(molecule, x) for x in (spin_order, other_order))
    if molecule.spinors or _first_determinant(circuit) == reference != other_reference:
        return  # The usual case, which needs no compiling.
    lowered = lower(circuit)
    counts = {mask: (lowered.initial & mask).bit_count() for mask in lowered.conserved}
    ranges, other_ranges = (_spin_ranges(lowered, order) for order in (spin_order, other_order))
    wanted = [range(count, count + 1) for count in molecule.electrons]
    if ranges == wanted != other_ranges:
        return
    starts = lowered.initial, _first_determinant(circuit)
    if (other_ranges == wanted != ranges) or (reference != other_reference in starts):
        _warn_of(other_order, spin_order)
    elif sum(molecule.electrons) not in _count_range(counts, (1 << circuit.qubits) - 1) or any(
        count not in possible for count, possible in zip(molecule.electrons, ranges, strict=True)
    ):
        log.warning(
            "warning: the circuit's state lies outside the molecule's sector of %d+%d electrons, "
            "so its energy is not the molecule's. Check the electrons and the spin order.",
            *molecule.electrons,
        )


def check_order_without_start(circuit: Circuit, molecule: Molecule, spin_order: SpinOrder) -> None:
    """Determinants are placed in `spin_order`, so they would hide that the circuit has another."""
    if molecule.spinors or circuit.qubits != molecule.qubits:
        return
    [other_order] = set(get_args(SpinOrder)) - {spin_order}
    own, other = (_reference(molecule, order) for order in (spin_order, other_order))
    if (first := _first_determinant(circuit)) == own != other:
        return
    lowered = lower(circuit)
    keeps_own, keeps_other = (_keeps_spins(lowered, order) for order in (spin_order, other_order))
    if keeps_other > keeps_own or (keeps_other == keeps_own and first == other != own):
        _warn_of(other_order, spin_order)


def _reference(molecule: Molecule, order: SpinOrder) -> int:
    return sum(1 << qubit for qubit in reference_qubits(molecule, order))


def _warn_of(other_order: str, spin_order: SpinOrder) -> None:
    log.warning(
        "warning: the circuit seems to be in %s spin order, but the molecule is read as %s, so "
        "the energy is not that of the intended state. Give --spin-order %s (spin_order=).",
        other_order,
        spin_order,
        other_order,
    )


def may_have_other_order(circuit: Circuit, order: SpinOrder, filled: set[int]) -> bool:
    """Whether it conserves the spins in the other order, and its start does not rule that out.

    `filled` are the qubits of a determinant with the wanted electrons, in `order`.
    """
    [other_order] = set(get_args(SpinOrder)) - {order}
    lowered = lower(circuit)
    own, other = (qubit_map(circuit.qubits // 2, each) for each in (order, other_order))
    given = np.isin(own, list(filled))
    lowest = np.sort(given)[:, ::-1]
    start = [qubit for qubit in range(circuit.qubits) if lowered.initial >> qubit & 1]
    is_reference, is_other_reference = (
        any(sorted(qubits[each].tolist()) == start for each in (given, lowest))
        for qubits in (own, other)
    )
    if not _keeps_spins(lowered, other_order):
        return False
    has_electrons = (np.isin(other, start).sum(axis=1) == given.sum(axis=1)).all()
    is_ruled_out = not has_electrons or (is_reference and not is_other_reference)
    return not (is_ruled_out and _keeps_spins(lowered, order))


def _spin_masks(qubits: int, order: SpinOrder) -> list[int]:
    return [sum(1 << qubit for qubit in row) for row in qubit_map(qubits // 2, order).tolist()]


def _keeps_spins(lowered: LoweredCircuit, order: SpinOrder) -> bool:
    """Pair excitations may keep them in both orders, of which `conserved` shows only one."""
    spins = _spin_masks(lowered.qubits, order)
    return all(conserves(each, spins) for each in lowered.operations)


def _spin_ranges(lowered: LoweredCircuit, order: SpinOrder) -> list[range]:
    """How many electrons of each spin the state can have."""
    spins = _spin_masks(lowered.qubits, order)
    masks = spins if _keeps_spins(lowered, order) else lowered.conserved
    counts = {mask: (lowered.initial & mask).bit_count() for mask in masks}
    return [_count_range(counts, each) for each in spins]


def _first_determinant(circuit: Circuit) -> int | None:
    """The qubits that X gates flip at the start, unless later ones flip more."""
    flips = reference_flips(circuit)
    if sum(gate.name == "x" and not gate.controls for gate in circuit.gates) > len(flips):
        return None
    determinant = 0
    for gate in flips:
        determinant ^= 1 << gate.qubits[0]
    return determinant


def _count_range(counts: dict[int, int], qubits: int) -> range:
    """How many of `qubits` can be 1, given the number of ones in each conserved set of qubits."""
    least = sum(max(0, count - (mask & ~qubits).bit_count()) for mask, count in counts.items())
    most = sum(min(count, (mask & qubits).bit_count()) for mask, count in counts.items())
    return range(least, most + (qubits & ~sum(counts)).bit_count() + 1)
