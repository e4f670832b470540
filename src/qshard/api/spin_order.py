"""Settles the spin order of a state or an operator for which no molecule gives one."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import log
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import StateSource, order_of_results
from qshard.api.sameness import hamiltonian_of
from qshard.chemistry import Molecule
from qshard.chemistry.spin_terms import (
    is_spin_model,
    order_of_interaction,
    order_of_molecular_terms,
    order_of_parities,
    spin_changes,
)
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.meaning import OrderEvidence
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.spin_order import SpinOrder, agreed_order

_STATE_IT = "Give --spin-order blocked or --spin-order interleaved (spin_order=)"


class DoubtfulOrderError(InputError):
    """A state's terms or gates suggest the blocked order, but do not settle it."""


def known_order(problem: Problem, stated: SpinOrder | None = None) -> SpinOrder | None:
    """Return the order that a run has stored, that a circuit carries, or that is stated."""
    if (stored := ChemistryNotes.order_of(problem)) and stated not in (None, stored):
        raise InputError(f"the run has {stored} spins, not {stated}")
    return stored or problem.circuit.spin_order_under(stated)


def order_label(problem: Problem) -> dict[str, str | int | float]:
    """Give the label from which a run's status knows its spin order, without its problem."""
    return {"spin_order": order} if (order := order_of_results(problem)) else {}


def order_of_states(
    sources: list[StateSource],
    stated: SpinOrder | None,
    electrons: tuple[int, int] | None = None,
    operators: Sequence[PauliSum | Molecule] = (),
    may_be_spins: bool = False,
) -> SpinOrder:
    """Return the states' known order, or else the one that their terms and gates show.

    If they show none it is interleaved. If they only suggest the other, they are refused, unless
    the qubits `may_be_spins` and the terms are a spin model's. `operators` are to be measured.
    """
    orders = [known_order(source.problem, stated) for source in sources]
    measured = {} if stated else molecular_terms(sources[0].problem, operators)
    if not any(orders):
        terms = next(iter(measured.values()), None)
        orders = [_shown_order(evidence_of(x, terms, electrons), may_be_spins) for x in sources]
    elif not stated:
        orders = [order_of_state(source.problem) for source in sources]
    named = {f"state {k}": order for k, order in enumerate(orders, 1)}
    return agreed_order(named | {f"the {x} operator": x for x in measured}) or "interleaved"


def order_of_state(problem: Problem) -> SpinOrder | None:
    """Return the order that is known, or else that of the molecule's terms that made the state."""
    return known_order(problem) or order_of_results(problem)


def proved_order(problem: Problem) -> SpinOrder | None:
    """Return the order of a state, or else that in which its Hamiltonian's electrons meet."""
    if order := order_of_state(problem):
        return order
    no_gates = Circuit(problem.circuit.qubits).with_meaning(problem.circuit.meaning)
    evidence = evidence_of(StateSource(replace(problem, circuit=no_gates), np.zeros(0)))
    return evidence.interaction if evidence else None


def order_on_start(start: StateSource, later: Circuit) -> SpinOrder | None:
    """Return the order that a run's state shows, or else the gates that are to follow it."""
    from qshard.compiler.circuit_fit import order_of_gates  # It needs Numba.

    evidence = evidence_of(start) if start.shape else None
    if start.stored and not (evidence or later.qubits % 2):
        evidence = OrderEvidence(gates=order_of_gates(later, None, heeds_start=False))
    return _shown_order(evidence, may_be_spins=False)


def molecular_terms(
    problem: Problem, operators: Sequence[PauliSum | Molecule]
) -> dict[SpinOrder, PauliSum]:
    """Find for each order an operator that is a molecule's terms on the problem's qubits."""
    return {
        order_of_molecular_terms(operator, problem.circuit.qubits) or order: operator
        for operator in operators
        if isinstance(operator, PauliSum)
        and (order := order_of_parities(operator, problem.circuit.qubits))
        and not _has_spins(problem)
    }


def order_of_new_search(
    system: object, electrons: tuple[int, int] | None, warm: StateSource | None
) -> SpinOrder:
    """Return the order that the terms to be searched show, or else that of the warm start."""
    inherited = order_of_state(warm.problem) if warm else None
    if isinstance(system, PauliSum) and electrons:
        return order_of_search(system, electrons, inherited)
    if isinstance(system, PauliSum) and warm:
        inherited = order_of_molecular_terms(system, warm.problem.circuit.qubits) or inherited
    return inherited or "interleaved"


def order_of_search(
    operator: PauliSum, electrons: tuple[int, int], stored: SpinOrder | None = None
) -> SpinOrder:
    """Return the order in which an operator keeps its electrons.

    If it does so in both, only an order that its run has `stored` settles that.
    """
    orbitals = max((operator.qubits + 1) // 2, 1)
    changes = spin_changes(operator, orbitals)
    has_one_sector = orbitals == 1 or electrons in ((0, 0), (orbitals, orbitals))
    if not (any(changes.values()) or has_one_sector or stored):
        raise InputError(
            "this operator keeps the electrons of each spin in either spin order, and --electrons "
            f"means other states in each. {_STATE_IT}"
        )
    order = _only_kept(changes) or order_of_interaction(operator, orbitals, changes)
    return _announced(order) or stored or "interleaved"


def evidence_of(
    source: StateSource, measured: PauliSum | None = None, electrons: tuple[int, int] | None = None
) -> OrderEvidence | None:
    """Collect what a state shows of its order. What its start showed counts before its own."""
    from qshard.compiler.circuit_fit import order_of_gates  # It needs Numba.

    circuit, operator = source.problem.circuit, hamiltonian_of(source.problem) or measured
    (orbitals, is_odd), inherited = divmod(circuit.qubits, 2), circuit.meaning.evidence
    if is_odd or orbitals < 2 or _has_spins(source.problem):
        return None
    if inherited and inherited.interaction:
        return inherited
    found, may_be_electrons = OrderEvidence(), True
    if operator:
        changes = spin_changes(operator, orbitals)
        proved = order_of_interaction(operator, orbitals, changes)
        has_spins = not proved and is_spin_model(operator, orbitals, changes)
        found = OrderEvidence(proved, _only_kept(changes), is_spin_model=has_spins)
        may_be_electrons = not proved and (bool(electrons) or not all(changes.values()))
    if inherited and not found.interaction:
        has_spins = inherited.is_spin_model or found.is_spin_model
        return replace(inherited, kept=inherited.kept or found.kept, is_spin_model=has_spins)
    if not source.stored:  # Its circuit is only a stand-in.
        found = replace(found, gates=order_of_gates(circuit, electrons, may_be_electrons))
    return None if found == OrderEvidence() else found


def _shown_order(evidence: OrderEvidence | None, may_be_spins: bool) -> SpinOrder | None:
    if not evidence or (may_be_spins and evidence.is_spin_model):
        return None
    by_terms, by_gates = evidence.interaction or evidence.kept, evidence.gates
    if "blocked" not in (by_terms, by_gates):
        return by_terms or by_gates
    if by_terms == by_gates or (evidence.interaction and not by_gates):
        return _announced("blocked")
    raise DoubtfulOrderError(
        f"the {'circuit' if by_gates == 'blocked' else 'operator'} seems to be in blocked spin "
        f"order, as Qiskit and ffsim write it, but the default is interleaved. {_STATE_IT}"
    )


def _has_spins(problem: Problem) -> bool:
    return ChemistryNotes.of(problem).spin_sites or problem.circuit.meaning.kind == "spins"


def _only_kept(changes: dict[SpinOrder, float]) -> SpinOrder | None:
    kept = [order for order, change in changes.items() if not change]
    return kept[0] if len(kept) == 1 else None


def _announced(order: SpinOrder | None) -> SpinOrder | None:
    if order == "blocked":
        log.info("The operator's terms show that the spins are blocked.")
    return order
