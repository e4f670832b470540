"""Warns when a circuit was evidently not written for the molecule that it is given."""

from typing import get_args

from qshard.api.connection import log
from qshard.chemistry import Molecule, SpinOrder, qubit_map, reference_qubits
from qshard.chemistry.determinants import reference_flips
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
    reference, other_reference = (
        sum(1 << qubit for qubit in reference_qubits(molecule, order))
        for order in (spin_order, other_order)
    )
    if molecule.spinors or _first_determinant(circuit) == reference != other_reference:
        return  # The usual case, which needs no compiling.
    lowered = lower(circuit)
    counts = {mask: (lowered.initial & mask).bit_count() for mask in lowered.conserved}
    ranges, other_ranges = (
        [_count_range(counts, sum(1 << qubit for qubit in row)) for row in rows.tolist()]
        for rows in (qubit_map(molecule.orbitals, order) for order in (spin_order, other_order))
    )
    wanted = [range(count, count + 1) for count in molecule.electrons]
    if ranges == wanted != other_ranges:
        return
    starts = lowered.initial, _first_determinant(circuit)
    if (other_ranges == wanted != ranges) or (reference != other_reference in starts):
        log.warning(
            "warning: the circuit seems to be in %s spin order, but the molecule is read as %s, so "
            "the energy is not that of the intended state. Give --spin-order %s (spin_order=).",
            other_order,
            spin_order,
            other_order,
        )
    elif sum(molecule.electrons) not in _count_range(counts, (1 << circuit.qubits) - 1) or any(
        count not in possible for count, possible in zip(molecule.electrons, ranges, strict=True)
    ):
        log.warning(
            "warning: the circuit's state lies outside the molecule's sector of %d+%d electrons, "
            "so its energy is not the molecule's. Check the electrons and the spin order.",
            *molecule.electrons,
        )


def may_have_other_order(circuit: Circuit, order: SpinOrder, filled: set[int]) -> bool:
    """Whether it conserves the spins in the other order, and its start does not rule that out.

    `filled` are the qubits of a determinant with the wanted electrons, in `order`.
    """
    [other_order] = set(get_args(SpinOrder)) - {order}
    own, other = (
        [sum(1 << qubit for qubit in row) for row in qubit_map(circuit.qubits // 2, each).tolist()]
        for each in (order, other_order)
    )
    lowered, wanted = lower(circuit), sum(1 << qubit for qubit in filled)

    def keeps(spins: list[int]) -> bool:
        return all(sum(mask for mask in lowered.conserved if mask & each) == each for each in spins)

    has_electrons = all(
        (lowered.initial & theirs).bit_count() == (wanted & ours).bit_count()
        for ours, theirs in zip(own, other, strict=True)
    )
    return keeps(other) and (has_electrons or not keeps(own))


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
