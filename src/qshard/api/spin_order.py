"""Settles the spin order of a state or an operator for which no molecule gives one."""

from qshard.api.connection import log
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import StateSource, order_of_results
from qshard.chemistry.spin_terms import order_of_interaction, spin_changes
from qshard.errors import InputError
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.spin_order import SpinOrder, agreed_order

_STATE_IT = "Give --spin-order blocked or --spin-order interleaved (spin_order=)"


def known_order(problem: Problem, stated: SpinOrder | None = None) -> SpinOrder | None:
    """Return the order that a run has stored, that a circuit carries, or that is stated."""
    if (stored := ChemistryNotes.order_of(problem)) and stated not in (None, stored):
        raise InputError(f"the run has {stored} spins, not {stated}")
    return stored or problem.circuit.spin_order_under(stated)


def order_label(problem: Problem) -> dict[str, str | int | float]:
    """Give the label from which a run's status knows its spin order, without its problem."""
    return {"spin_order": order} if (order := order_of_results(problem)) else {}


def order_of_states(
    sources: list[StateSource], stated: SpinOrder | None, electrons: tuple[int, int] | None = None
) -> SpinOrder:
    """Return the states' known order, or else the one that their terms and gates show.

    If they show none it is interleaved. If they only suggest the other, they are refused.
    """
    orders = [known_order(source.problem, stated) for source in sources]
    if not any(orders):
        orders = [_shown_order(source, electrons) for source in sources]
    return agreed_order({f"state {k}": x for k, x in enumerate(orders, 1)}) or "interleaved"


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


def _shown_order(source: StateSource, electrons: tuple[int, int] | None) -> SpinOrder | None:
    from qshard.compiler.circuit_fit import order_of_gates  # It needs Numba.

    circuit, operator = source.problem.circuit, source.problem.hamiltonian
    orbitals, is_odd = divmod(circuit.qubits, 2)
    if is_odd or orbitals < 2 or ChemistryNotes.of(source.problem).spin_sites:
        return None
    proved, by_terms, may_be_electrons = None, None, True
    if operator:
        changes = spin_changes(operator, orbitals)
        proved = order_of_interaction(operator, orbitals, changes)
        by_terms = proved or _only_kept(changes)
        may_be_electrons = bool(electrons) or not all(changes.values())
    by_gates = None
    if not source.stored:  # Its circuit is only a stand-in.
        by_gates = order_of_gates(circuit, electrons, heeds_start=may_be_electrons and not proved)
    if "blocked" not in (by_terms, by_gates):
        return by_terms or by_gates
    if by_terms == by_gates or (proved and not by_gates):
        return _announced("blocked")
    raise InputError(
        f"the {'circuit' if by_gates == 'blocked' else 'operator'} seems to be in blocked spin "
        f"order, as Qiskit and ffsim write it, but the default is interleaved. {_STATE_IT}"
    )


def _only_kept(changes: dict[SpinOrder, float]) -> SpinOrder | None:
    kept = [order for order, change in changes.items() if not change]
    return kept[0] if len(kept) == 1 else None


def _announced(order: SpinOrder | None) -> SpinOrder | None:
    if order == "blocked":
        log.info("The operator's terms show that the spins are blocked.")
    return order
