"""Starting parameters from another run's result.

Equal names do not always mean equal gates: orbitals change their signs and order between
geometries, and an added layer need not do nothing. So several starts are made, and the one of
lowest energy is taken.
"""

import os
from collections.abc import Callable
from itertools import dropwhile
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import Connection, log, run_name
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import order_of_results, result_of_run
from qshard.api.runs import circuit_of
from qshard.arrays import Floats
from qshard.chemistry import SpinOrder
from qshard.chemistry.ansatz.transfer import MolecularCircuit, relabelled, transferred_params
from qshard.chemistry.determinants import Determinants, reference_flips
from qshard.chemistry.orbital_matching import (
    match_canonically,
    match_orbitals,
    orbital_integrals,
    refine_match,
)
from qshard.chemistry.spin_terms import order_of_molecular_terms
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.model.starts import without_starts
from qshard.paths import FilePath
from qshard.rank.requests import Evaluate
from qshard.units import counted

_SMALLEST_GAIN = 1e-8
"""Far above rounding, so that the choice does not depend on the ranks."""
_SAME_START, _UNCHANGED = 1e-7, 1e-12
_SAME_QUBITS = "orbitals", "electrons", "spin_order"


class EarlierResult(NamedTuple):
    """Another run's result at one step."""

    run: FilePath
    problem: Problem
    params: Floats

    @classmethod
    def read(cls, connection: Connection, run: FilePath) -> "EarlierResult":
        """Take the run's newest step."""
        return cls(run, *result_of_run(connection, connection.client.snapshot(run_name(run))))

    @property
    def source(self) -> tuple[str, str]:
        """The run as it is given, and a hash of its result."""
        names, recipe = self.problem.circuit.parameters, ChemistryNotes.of(self.problem).recipe
        result = codec.encode((names, self.params.tolist(), recipe))
        return os.path.normpath(self.run), codec.content_hash(result)


def require_same_source(
    connection: Connection, run: FilePath, stored: tuple[str, str], given: FilePath
) -> None:
    """A warm start that has been deleted since is known by its name."""
    if connection.client.look_up(run_name(given))[1]:
        is_same = EarlierResult.read(connection, given).source[1] == stored[1]
    else:
        is_same = os.path.normpath(given) == stored[0]
    if not is_same:
        raise InputError(
            f"the run {run} was started from the result that {stored[0]} had then, and {given} "
            "has another. Go on with it without --warm-start, or choose another --run"
        )


def inherited_order(
    warm: EarlierResult,
    circuit: Circuit,
    circuit_in: Callable[[SpinOrder], Circuit],
) -> SpinOrder | None:
    """Take the spin order of `warm`, if the new circuit fills the same qubits or has its gates.

    `circuit_in` gives it with its start. A start of determinants fills the same qubits whatever the
    gates' order is, and so may a reference, so other gates must not keep the other order's spins.
    """
    from qshard.compiler.circuit_fit import may_have_other_order  # It needs Numba.

    run, earlier, _ = warm
    if (order := order_of_results(earlier)) is None:
        return None
    old, new = earlier.circuit, circuit_in(order)
    before, now = ({gate.qubits[0] for gate in reference_flips(each)} for each in (old, new))
    before_gates, gates = (
        [(gate.name, gate.qubits) for gate in dropwhile(lambda gate: gate.is_constant, each.gates)]
        for each in (old, new)
    )
    has_its_gates = before_gates == gates[: len(before_gates)]
    if old.qubits != new.qubits or not (before == now if before and now else has_its_gates):
        return None
    if not has_its_gates and may_have_other_order(circuit, order, before):
        return None
    if order != "interleaved":
        log.info("The spins are %s, as in %s.", order, run)
    return order


def warm_starts(warm: EarlierResult, problem: Problem, cold: Floats) -> list[Floats]:
    """The ways to start `problem` from another run's result, all different.

    The first takes the values of equal names, and fills the rest from `cold`.
    """
    run, names = warm.run, problem.circuit.parameters
    earlier, params = _as_one_state(warm.problem, warm.params)
    trained = dict(zip(earlier.circuit.parameters, params.tolist(), strict=True))
    starts = _transferred_starts(earlier, params, problem)
    # What the earlier run lacked, such as excitations to further orbitals, may start cold.
    starts += [np.where(each == 0, cold, each) for each in starts[2:] or starts[-1:]]
    if shared := len(trained.keys() & names):
        log.info("%d of %s start from %s", shared, counted(len(cold), "parameter"), run)
        starts.insert(0, np.array([*map(trained.get, names, cold.tolist())], np.float64))
    if not starts:
        raise InputError(f"no parameter of the run {run} has the name of one of this circuit's")
    return [each for place, each in enumerate(starts) if not _is_among(each, starts[:place])]


def require_same_order(warm: EarlierResult, problem: Problem) -> None:
    """Refuse two spin orders, but for one ansatz built in each, whose names speak of orbitals."""
    (earlier, _), circuit = _as_one_state(warm.problem, warm.params), problem.circuit
    before, now = order_of_results(earlier), circuit.spin_order
    if problem.hamiltonian and not problem.notes:  # An inherited order does not change the terms.
        now = order_of_molecular_terms(problem.hamiltonian, circuit.qubits) or now
    if not (before and now) or before == now:
        return
    old, new = MolecularCircuit(earlier.circuit, before), MolecularCircuit(circuit, now)
    is_rebuilt = [x.qubits for x in old.circuit.gates] != [x.qubits for x in circuit.gates]
    if not (is_rebuilt and old.fermionic_family == new.fermionic_family is not None):
        raise InputError(
            f"the parameters of the run {warm.run} are for {before} spin order, and this run's is "
            f"{now}. Give --spin-order {before} with inputs in that order, or no --warm-start"
        )


def lowest_start(
    connection: Connection,
    options: Options,
    problem: Problem,
    starts: list[Floats],
    cold: Floats | None = None,
) -> Floats:
    """Choose the start with the lowest energy, which costs one evaluation for each.

    If `cold` is given and is lower than all, it is taken instead.
    """
    candidates = starts if cold is None else [*starts, cold]
    if len(candidates) == 1:
        return starts[0]
    session = connection.session(problem, options)
    best, least = starts[0], np.inf
    for start in candidates:
        energy = session.request(Evaluate(start)).outcome.energy
        assert energy is not None
        if energy < least - _SMALLEST_GAIN:
            best, least = start, energy
    if best is cold:
        log.warning(
            "warning: the warm start is worse than the ansatz's own, which is used instead."
        )
    elif best is not starts[0]:
        log.info("The parameters were adapted to this circuit's orbitals and layers.")
    return best


def continued_circuit(
    connection: Connection,
    options: Options,
    warm: EarlierResult,
    problem: Problem,
    cold: Floats,
    ways_on_from: Callable[[Circuit], list[Circuit]],
    start: Determinants | None,
    as_trained: Callable[[Problem, Floats], tuple[Problem, Floats]],
) -> tuple[Problem, Floats]:
    """Give an ADAPT-VQE `problem` the trained circuit of `warm`, if that is lower than its own.

    A `start` takes the place of the run's. `as_trained` adds the starts of several states.
    """
    run, (earlier, params) = warm.run, _as_one_state(warm.problem, warm.params)
    before, now = (ChemistryNotes.of(each) for each in (earlier, problem))
    if any(getattr(before, key) != getattr(now, key) for key in _SAME_QUBITS):
        raise InputError(
            f"adapt goes on from the circuit of {run}, which must be for the same numbers of "
            "orbitals and electrons, and the same spin order"
        )
    if earlier.circuit.qubits != problem.circuit.qubits:
        raise InputError(f"adapt goes on from the circuit of {run}, which has other qubits")
    if start:
        grown = dropwhile(lambda gate: gate.is_constant, earlier.circuit.gates)
        gates = [*reference_flips(problem.circuit), *grown]
        earlier = replace(earlier, circuit=replace(earlier.circuit, gates=gates))
    old = MolecularCircuit(earlier.circuit, now.spin_order)
    circuits: list[Circuit | None] = [earlier.circuit]
    if not now.spin_sites:
        circuits = [relabelled(old, each) for each in _orbital_maps(earlier, problem)]
    candidates = [(problem, cold)]
    candidates += [
        (replace(problem, circuit=start.before(way) if start else way), params)
        for each in filter(None, circuits)
        for way in ways_on_from(each)
    ]
    candidates = [as_trained(*each) for each in candidates]
    energies = [
        connection.session(each, options).request(Evaluate(values)).outcome.energy or 0.0
        for each, values in candidates
    ]
    best = next(k for k, energy in enumerate(energies) if energy < min(energies) + _SMALLEST_GAIN)
    if best:
        log.info("The circuit grows from the %s of %s", counted(len(params), "parameter"), run)
    else:
        log.warning(
            "warning: the warm start is worse than the reference, or of another symmetry. "
            "The reference is used instead."
        )
    return candidates[best]


def _as_one_state(problem: Problem, params: Floats) -> tuple[Problem, Floats]:
    """Leave out the gates and parameters that choose among a run's several starts."""
    circuit = without_starts(circuit_of(problem), problem.starts)
    return replace(problem, circuit=circuit, starts=()), params[
        len(params) - len(circuit.parameters) :
    ]


def is_start_of(stored: Floats, starts: list[Floats]) -> bool:
    """Tell whether a run began at one of these. Only adapted ones can round otherwise."""
    if _is_among(stored, starts[:1]):
        return bool(abs(stored - starts[0]).max(initial=0) <= _UNCHANGED)
    return _is_among(stored, starts)


def _is_among(start: Floats, others: list[Floats]) -> bool:
    return any(
        start.shape == each.shape and np.allclose(start, each, rtol=0, atol=_SAME_START)
        for each in others
    )


def _transferred_starts(earlier: Problem, params: Floats, problem: Problem) -> list[Floats]:
    """Carry an ansatz's parameters to another molecule, with orbitals as they are and matched."""
    both = [(each, ChemistryNotes.of(each)) for each in (earlier, problem)]
    if any(each.circuit.qubits != 2 * notes.orbitals for each, notes in both):
        return []
    old, new = (MolecularCircuit(each.circuit, notes.spin_order) for each, notes in both)
    if not old.family or old.family != new.family:
        return []
    return [transferred_params(old, params, new, each) for each in _orbital_maps(earlier, problem)]


def _orbital_maps(earlier: Problem, problem: Problem) -> list[Floats]:
    """Column p is old spin orbital p over the new ones. The first map leaves them as they are."""
    both = [(each, ChemistryNotes.of(each)) for each in (earlier, problem)]
    old, new = (MolecularCircuit(each.circuit, notes.spin_order) for each, notes in both)
    restricted = all(notes.restricted for _, notes in both)
    before, after = (
        orbital_integrals(
            notes.without_penalties(each.hamiltonian), notes.spin_order, circuit.filled, restricted
        )
        for (each, notes), circuit in zip(both, (old, new), strict=True)
        if each.hamiltonian
    )
    matches = [match_orbitals(before, after)]
    if np.array_equal(np.sort(before.kinds), np.sort(after.kinds)):
        matches.append(refine_match(before, after, matches[0]))
        other = match_canonically(before, after)
        near, far = (before.squared_distance(after.rotated(x)) for x in (other, matches[-1]))
        matches += [other] * (near < far / 2 - _SAME_START**2)
    unchanged = np.eye(new.circuit.qubits // 2, old.circuit.qubits // 2)
    return [_for_both_spins(unchanged), *(map(_for_both_spins, matches) if restricted else matches)]


def _for_both_spins(orbitals: Floats) -> Floats:
    return np.asarray(np.kron(np.eye(2), orbitals), float)
