"""Tells users which gate keeps their circuit from a smaller sector, and what that costs."""

import logging

from msgspec.structs import replace

from qshard.arithmetic.terms import is_real
from qshard.compiler.diagnosis.counts import Leak, constants, find_leak, short_constants
from qshard.compiler.diagnosis.spread import SMALL
from qshard.compiler.diagnosis.symmetry import Breach, find_symmetry_breach
from qshard.compiler.planner import Planner
from qshard.compiler.storage import sector_of, with_group, worthwhile_sector
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.starts import opening_of
from qshard.state.layout import Shape, members_of
from qshard.units import counted, size

log = logging.getLogger("qshard.api")

_FULL_TIME_SHARE = 0.5
"""What an amplitude of the full vector costs in a step, beside one of a sector. It is rough."""
_LEAST_SAVING = 1.25
"""In memory. Less is not worth a warning."""


def review_storage(planner: Planner, *, warn: bool) -> None:
    """Refuses if a sector or an irrep was asked for in vain, and otherwise may `warn`."""
    if planner.storage != "full" and (warn or planner.storage not in ("auto", "half")):
        _review_counts(planner, warn)
        _review_symmetry(planner, warn)


def _review_counts(planner: Planner, warn: bool) -> None:
    problem, lowered, full = planner.problem, planner.circuit, planner.full_shape(1)
    if (leak := find_leak(problem, lowered)) is None:
        return
    present = replace(full, sector=worthwhile_sector(problem, lowered, full.qubits))
    if not present.sector and (tapered := planner.tapered_splits(1)):
        present = tapered[0]
    possible = replace(
        full,
        real=leak.conserving.real and all(map(is_real, problem.operators)),
        sector=sector_of(problem, leak.conserving, full.qubits),
    )
    # If one basis state is all that is left, the gates at fault are what prepares the state.
    is_trivial = possible.sector is not None and possible.sector.size == 1
    if is_trivial or _LEAST_SAVING * possible.stored_doubles > present.stored_doubles:
        return
    cost = _cost(present, possible, planner.vectors, is_exact=leak.is_mended)
    advice = f"{_cause_of_leak(problem.circuit, leak)} {cost}"
    _advise(planner, advice, planner.storage != "auto" and present == full, warn)


def _review_symmetry(planner: Planner, warn: bool) -> None:
    problem, lowered, full = planner.problem, planner.circuit, planner.full_shape(1)
    sector = worthwhile_sector(problem, lowered, full.qubits)
    if planner.storage == "sector" or sector is None:
        return
    if (breach := find_symmetry_breach(problem, lowered)) is None:
        return
    kept, meant = (
        with_group(sector, problem, each, planner.storage) for each in (lowered, breach.repaired)
    )
    if meant.order > kept.order:
        cost = _cost(replace(full, sector=kept), replace(full, sector=meant), planner.vectors)
        cause = _cause_of_breach(problem.circuit, breach, meant.order)
        if problem.starts and (breach.gate or 0) < len(opening_of(problem.circuit)):
            cause = "the states differ in their irreps; --irrep takes those of one."
        advice = f"{cause} {cost}"
        _advise(planner, advice, planner.storage == "irrep" and not kept.labels, warn)


def _advise(planner: Planner, advice: str, is_refused: bool, warn: bool) -> None:
    if is_refused:
        raise InputError(f"this circuit cannot use {planner.storage} storage: {advice}")
    if warn:
        log.warning("warning: %s", advice)


def _cause_of_leak(circuit: Circuit, leak: Leak) -> str:
    if leak.cause == "unproved":
        return (
            "this circuit conserves the particle numbers at sample values of its parameters, but "
            "qshard cannot prove that from its gates. If it was transpiled, give it as it was "
            "before. If it prepares several determinants, give those as the start."
        )
    gate = _gate(circuit, leak.gates[0], with_angles=leak.cause == "digits")
    if leak.cause == "digits":
        return (
            f"{gate} is the first that does not conserve the particle numbers. Its angle is a "
            f"multiple of pi/4 with too few digits, as in {counted(len(leak.gates), 'gate')} in "
            "all: write it with pi, or with 17 digits."
        )
    if leak.cause == "gate":
        return f"{gate} does not conserve the particle numbers. Without it, the circuit does."
    cause = f"the block around {gate} is the last that does not conserve the particle numbers."
    if leak.deviation > SMALL:
        return cause
    remedy = (
        "Most angles have too few digits: write them with 17 digits."
        if 2 * len(short_constants(circuit)) > len(constants(circuit))
        else "If a transpiler approximated it, give the circuit as it was before, or transpile at "
        "level 0."
    )
    return f"{cause} The amplitude outside the sector is about {leak.deviation:.0e}. {remedy}"


def _cause_of_breach(circuit: Circuit, breach: Breach, order: int) -> str:
    subject = f"a gate that flips {_qubits(members_of(breach.qubits))}"
    return (
        f"{subject if breach.gate is None else _gate(circuit, breach.gate)} is the first that does "
        f"not keep the Hamiltonian's symmetry, a group of order {order} "
        f"({counted(breach.total, 'operation')} in all)."
    )


def _gate(circuit: Circuit, position: int, with_angles: bool = False) -> str:
    gate = circuit.gates[position]
    line = circuit.find_line and circuit.find_line(position, gate)
    numbers = [repr(angle) for angle in gate.angles if isinstance(angle, float)]
    angles = f"({', '.join(numbers)})" if with_angles else ""
    place = f" ({line})" if line else ""
    return f"gate {position}, {gate.name}{angles} on {_qubits(gate.qubits)}{place},"


def _cost(present: Shape, possible: Shape, vectors: int, is_exact: bool = True) -> str:
    """If it is not exact, the state might also be real, or conserve more."""
    memory = present.stored_doubles / possible.stored_doubles
    time = max(1.0, memory * (1 if present.sector else _FULL_TIME_SHARE))
    needed, enough = (size(8 * vectors * each.stored_doubles) for each in (present, possible))
    at_most, at_least = ("", "") if is_exact else ("at most ", "at least ")
    return (
        f"So the state takes {needed} instead of {at_most}{enough}, which is {at_least}"
        f"{memory:,.1f} times the memory, and a step takes roughly {time:,.0f} times as long."
    )


def _qubits(qubits: tuple[int, ...]) -> str:
    return f"qubit{'s' * (len(qubits) > 1)} {', '.join(map(str, qubits))}"
