"""Notices a circuit that was evidently not written for the molecule that it is given."""

import logging
import math
from itertools import chain
from typing import get_args

import numpy as np

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinOrder, qubit_map, reference_qubits
from qshard.chemistry.determinants import reference_flips
from qshard.compiler.lowering.conservation import conserves
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.split_circuit import primitive_gates
from qshard.compiler.lowering.starts.pair_gates import of_gate
from qshard.compiler.lowering.starts.product_state import NEGLIGIBLE
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.spin_order import SPIN_ORDERS

log = logging.getLogger("qshard.api")

_NEARLY_ALL = 0.9
_FOLLOWED_STATES, _MOST_WORK = 1 << 12, 1 << 22
"""How many amplitudes are kept, and how many all gates together may change."""


def check_circuit_fits(
    circuit: Circuit,
    molecule: Molecule,
    stated: SpinOrder | None,
    params: Floats | None = None,
    *,
    any_electrons: bool = False,
) -> None:
    """Look at the circuit's first determinant and the counts that it conserves.

    One that seems to have another order than it carries, or than interleaved, is refused unless an
    order is `stated`. Ions are legitimate, and get a warning unless it may have `any_electrons`.
    Where the gates show no order, the state at any `params` may.
    """
    spin_order = stated or circuit.spin_order or "interleaved"
    [other_order] = set(get_args(SpinOrder)) - {spin_order}
    reference, other_reference = (_reference(molecule, x) for x in (spin_order, other_order))
    if circuit.meaning.sites > molecule.orbitals:
        return  # It was written for a larger one.
    if molecule.spinors or _first_determinant(circuit) == reference != other_reference:
        return  # The usual case, which needs no compiling.
    lowered = lower(circuit)
    counts = {mask: (lowered.initial & mask).bit_count() for mask in lowered.conserved}
    ranges, other_ranges = (
        _spin_ranges(lowered, order, molecule.qubits) for order in (spin_order, other_order)
    )
    wanted = [range(count, count + 1) for count in molecule.electrons]
    if ranges == wanted != other_ranges:
        return
    starts = lowered.initial, _first_determinant(circuit)
    keeps_own, keeps_other = (max(map(len, each)) == 1 for each in (ranges, other_ranges))
    is_open = not (stated or circuit.spin_order or keeps_own)
    if (
        other_ranges == wanted != ranges
        or reference != other_reference in starts
        or keeps_other > keeps_own
        or (is_open and params is not None and _makes_blocked_state(circuit.bind(params), molecule))
    ):
        _doubt_order(circuit, other_order, stated)
    elif any_electrons or circuit.qubits > molecule.qubits:
        return
    elif sum(molecule.electrons) not in _count_range(counts, (1 << circuit.qubits) - 1) or any(
        count not in possible for count, possible in zip(molecule.electrons, ranges, strict=True)
    ):
        log.warning(
            "warning: the circuit's state lies outside the molecule's sector of %d+%d electrons, "
            "so its energy is not the molecule's. Check the electrons and the spin order.",
            *molecule.electrons,
        )


def check_order_without_start(
    circuit: Circuit, molecule: Molecule, stated: SpinOrder | None
) -> None:
    """Check the spin order of a circuit before determinants, which would hide it, are placed."""
    spin_order = stated or circuit.spin_order or "interleaved"
    if molecule.spinors or circuit.qubits != molecule.qubits:
        return
    [other_order] = set(get_args(SpinOrder)) - {spin_order}
    own, other = (_reference(molecule, order) for order in (spin_order, other_order))
    if (first := _first_determinant(circuit)) == own != other:
        return
    lowered = lower(circuit)
    keeps_own, keeps_other = (_keeps_spins(lowered, order) for order in (spin_order, other_order))
    if keeps_other > keeps_own or (keeps_other == keeps_own and first == other != own):
        _doubt_order(circuit, other_order, stated)


def order_of_gates(
    circuit: Circuit, electrons: tuple[int, int] | None, heeds_start: bool
) -> SpinOrder | None:
    """Find the order that a circuit suggests without a molecule.

    That is the only one in which its gates keep the spins, or else the one that its first
    determinant suits better. A fixed product of two halves, such as singlets on pairs of qubits,
    keeps the blocked spins by chance.
    """
    lowered = lower(circuit)
    kept = [order for order in SPIN_ORDERS if _keeps_spins(lowered, order)]
    sides = (
        {2 * qubit // circuit.qubits for qubit in (*gate.qubits, *dict(gate.controls))}
        for gate in circuit.gates
    )
    is_chance = kept == ["blocked"] and not (circuit.parameters or {0, 1} in sides)
    if len(kept) == 1 and not is_chance:
        return kept[0]
    if not heeds_start:
        return None
    start = _first_determinant(circuit) or (0 if is_chance else lowered.initial)
    misfits = {order: _misfit(start, circuit.qubits, order, electrons) for order in SPIN_ORDERS}
    best, worst = sorted(SPIN_ORDERS, key=misfits.__getitem__)
    return best if misfits[best] < misfits[worst] else None


def _misfit(
    determinant: int, qubits: int, order: SpinOrder, electrons: tuple[int, int] | None
) -> tuple[bool, float]:
    """Rank a determinant as a reference, which fills the lowest orbitals, with both spins alike."""
    filled = (determinant >> qubit_map(qubits // 2, order)) & 1
    up, down = filled.sum(axis=1).tolist()
    is_reference = up and down and (np.diff(filled) <= 0).all()
    return electrons != (up, down), abs(up - down) if is_reference else math.inf


def _makes_blocked_state(circuit: Circuit, molecule: Molecule) -> bool:
    """Tell whether a bound circuit's state is nearly the blocked reference, or in that sector.

    That is the only sign in gates that conserve nothing and begin with no reference.
    """
    own, other = _reference(molecule, "interleaved"), _reference(molecule, "blocked")
    if (state := _heaviest_part(circuit)) is None:
        return False
    in_own = _weight_in_sector(state, molecule, "interleaved")
    in_other = _weight_in_sector(state, molecule, "blocked")
    is_other_reference = own != other and state.weights[state.states == other].sum() > _NEARLY_ALL
    leaks_far_less = 1 - in_own > 10 * (1 - in_other) + 1e-3
    return is_other_reference or (in_other > _NEARLY_ALL and leaks_far_less)


def _heaviest_part(circuit: Circuit) -> SparseState | None:
    """Follow a bound circuit's largest amplitudes, as long as they hold nearly all its weight."""
    state, work = SparseState.basis(0), 0
    for gate in chain.from_iterable(map(of_gate, primitive_gates(circuit))):
        state, _ = state.after(gate, NEGLIGIBLE)
        if state.size > _FOLLOWED_STATES:
            kept = np.argpartition(-state.weights, _FOLLOWED_STATES)[:_FOLLOWED_STATES]
            state = SparseState(state.states[kept], state.amplitudes[kept])
        if (work := work + state.size) > _MOST_WORK or state.weights.sum() < _NEARLY_ALL:
            return None
    return state


def _weight_in_sector(state: SparseState, molecule: Molecule, order: SpinOrder) -> float:
    counts = np.bitwise_count(state.states[:, None] & _spin_masks(molecule.qubits, order))
    return float(state.weights[(counts == molecule.electrons).all(axis=1)].sum())


def _reference(molecule: Molecule, order: SpinOrder) -> int:
    return sum(1 << qubit for qubit in reference_qubits(molecule, order))


def _doubt_order(circuit: Circuit, other_order: str, stated: SpinOrder | None) -> None:
    """Refuse a circuit that seems to have `other_order`, unless the user has stated its order."""
    seems = f"the circuit seems to be in {other_order} spin order"
    if stated is None:
        raise InputError(
            f"{seems}, but it or its parameters were written for {circuit.spin_order}. If that is "
            f"right, give --spin-order {circuit.spin_order} (spin_order=)"
            if circuit.spin_order
            else f"{seems}, as Qiskit and ffsim write it, but the default is interleaved. Give "
            "--spin-order blocked or --spin-order interleaved (spin_order=)"
        )
    log.warning("warning: %s, but is read as stated. Is --spin-order %s meant?", seems, other_order)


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


def _keeps_spins(lowered: LoweredCircuit, order: SpinOrder, qubits: int | None = None) -> bool:
    """Pair excitations may keep them in both orders, of which `conserved` shows only one."""
    spins = _spin_masks(qubits or lowered.qubits, order)
    return all(conserves(each, spins) for each in lowered.operations)


def _spin_ranges(lowered: LoweredCircuit, order: SpinOrder, qubits: int) -> list[range]:
    """How many electrons of each spin the first `qubits` can have."""
    spins = _spin_masks(qubits, order)
    masks = spins if _keeps_spins(lowered, order, qubits) else lowered.conserved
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
