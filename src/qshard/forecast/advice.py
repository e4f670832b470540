"""Tells users which gate keeps their circuit from a smaller sector, and what that costs."""

import logging

from msgspec.structs import replace

from qshard.arithmetic.terms import is_real
from qshard.compiler.planner import Planner
from qshard.compiler.sector.breach import Breach, find_breach, find_symmetry_breach
from qshard.compiler.storage import sector_of, with_group, worthwhile_sector
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.state.layout import Shape, members_of
from qshard.units import counted, size

log = logging.getLogger("qshard.api")

_FULL_TIME_SHARE = 0.5
"""What an amplitude of the full vector costs in a step, beside one of a sector. It is rough."""


def review_storage(planner: Planner, *, warn: bool) -> None:
    """Refuses if a sector or an irrep was asked for in vain, and otherwise may `warn`."""
    if planner.storage != "full" and (warn or planner.storage != "auto"):
        _review_counts(planner, warn)
        _review_symmetry(planner, warn)


def _review_counts(planner: Planner, warn: bool) -> None:
    problem, lowered, full = planner.problem, planner.circuit, planner.full_shape(1)
    if (breach := find_breach(problem, lowered)) is None:
        return
    present = replace(full, sector=worthwhile_sector(problem, lowered, full.qubits))
    if not present.sector and (tapered := planner.tapered_splits(1)):
        present = tapered[0]
    possible = replace(
        full,
        real=breach.repaired.real and all(map(is_real, problem.operators)),
        sector=sector_of(problem, breach.repaired, full.qubits),
    )
    # If one basis state is all that is left, the gates at fault are what prepares the state.
    is_trivial = possible.sector is not None and possible.sector.size == 1
    if is_trivial or possible.stored_doubles >= present.stored_doubles:
        return
    cause = _cause(problem.circuit, breach, "conserve the particle numbers")
    advice = f"{cause} {_cost(present, possible, planner.vectors)}"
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
        aim = f"keep the Hamiltonian's symmetry, a group of order {meant.order}"
        cost = _cost(replace(full, sector=kept), replace(full, sector=meant), planner.vectors)
        advice = f"{_cause(problem.circuit, breach, aim)} {cost}"
        _advise(planner, advice, planner.storage == "irrep" and not kept.labels, warn)


def _advise(planner: Planner, advice: str, is_refused: bool, warn: bool) -> None:
    if is_refused:
        raise InputError(f"this circuit cannot use {planner.storage} storage: {advice}")
    if warn:
        log.warning("warning: %s", advice)


def _cause(circuit: Circuit, breach: Breach, aim: str) -> str:
    if breach.gate is None:
        subject = f"a gate that flips {_qubits(members_of(breach.qubits))}"
    else:
        gate = circuit.gates[breach.gate]
        line = circuit.find_line and circuit.find_line(breach.gate, gate)
        constants = [repr(angle) for angle in gate.angles if isinstance(angle, float)]
        angles = f"({', '.join(constants)})" if breach.is_inexact else ""
        subject = f"gate {breach.gate}, {gate.name}{angles} on {_qubits(gate.qubits)}"
        subject += f" ({line})," if line else ","
    cause = f"{subject} is the first that does not {aim}"
    if breach.is_inexact:
        return (
            f"{cause}. Its angle is a multiple of pi/4 with too few digits, as in "
            f"{counted(breach.total, 'gate')} in all: write it with pi, or with 17 digits."
        )
    return f"{cause} ({counted(breach.total, 'operation')} in all)."


def _cost(present: Shape, possible: Shape, vectors: int) -> str:
    memory = present.stored_doubles / possible.stored_doubles
    time = max(1.0, memory * (1 if present.sector else _FULL_TIME_SHARE))
    needed, enough = (size(8 * vectors * each.stored_doubles) for each in (present, possible))
    return (
        f"So the state takes {needed} instead of {enough}, which is {memory:,.1f} times the "
        f"memory, and a step takes roughly {time:,.0f} times as long."
    )


def _qubits(qubits: tuple[int, ...]) -> str:
    return f"qubit{'s' * (len(qubits) > 1)} {', '.join(map(str, qubits))}"
