"""A pool of one's own, and the limits of its use, as a problem stores them."""

from collections.abc import Iterable
from os import PathLike
from typing import TypeAlias

from msgspec.structs import asdict, replace

from qshard.api.choices import Fields, completed
from qshard.api.inputs import CircuitLike, load_circuit
from qshard.errors import InputError
from qshard.model.adaptation import Adaptation, AdaptLimits
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.numbers import listed
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.spin_order import agreed_order
from qshard.optimizers.scale import tolerance_scale
from qshard.optimizers.settings import OptimizerSettings, needs_gradient

PoolLike: TypeAlias = CircuitLike | Iterable[PauliSum | str]
"""A circuit, each of whose parameters is a generator, or Pauli generators such as "X0 Y1"."""


def with_pool(
    problem: Problem,
    pool: PoolLike,
    limits: AdaptLimits | Fields | None,
    optimizer: OptimizerSettings,
    stored: Adaptation | None = None,
    ceiling: float | None = None,
) -> Problem:
    """Limits that are not given stay as they are `stored`."""
    if not needs_gradient(optimizer):
        raise InputError("ADAPT-VQE chooses by gradients, and SPSA computes none")
    qubits = problem.circuit.qubits
    is_circuit = isinstance(pool, Circuit | CircuitBuilder | str | PathLike)
    circuit = load_circuit(pool if is_circuit else _pauli_pool(pool, qubits))  # type: ignore[arg-type]
    if circuit.qubits != qubits:
        raise InputError(f"the pool has {circuit.qubits} qubits, and the circuit {qubits}")
    agreed_order({"the circuit": problem.circuit.spin_order, "the pool": circuit.spin_order})
    base = stored.limits if stored else _default_limits(problem.hamiltonian)
    adaptation = Adaptation(circuit, completed(AdaptLimits, limits, asdict(base)), ceiling)
    if not (used := {generator for generator, _ in adaptation.terms}):
        raise InputError("the pool is empty")
    if idle := set(range(len(circuit.parameters))) - used:
        raise InputError(f"the pool's parameter {circuit.parameters[min(idle)]} has no gate")
    return replace(problem, adaptation=adaptation)


def _default_limits(hamiltonian: PauliSum | None) -> AdaptLimits:
    usual, scale = AdaptLimits(), tolerance_scale(hamiltonian)
    return replace(
        usual, pool_gradient=scale * usual.pool_gradient, pool_gain=scale * usual.pool_gain
    )


def _pauli_pool(generators: Iterable[PauliSum | str], qubits: int) -> Circuit:
    """A generator G becomes exp(-i theta G), as one rotation for each term in its order."""
    pool = Circuit(qubits)
    for number, each in enumerate(listed(generators, "the pool")):
        if not isinstance(each, PauliSum | str):
            raise InputError(
                f'a generator is a PauliSum or a string such as "X0 Y1", not {each!r:.60}. '
                "Give excitations as a Circuit, with a parameter for each"
            )
        generator = PauliSum.from_terms([(1.0, each)]) if isinstance(each, str) else each.checked()
        pool.parameters.append(f"g{number}")
        for coefficient, string in replace(generator, constant=0.0).terms():
            factors = string.split()
            on, letters = tuple(int(k[1:]) for k in factors), "".join(k[0] for k in factors)
            angle = 2 * coefficient * parameter(number)
            pool.gates.append(Gate("pauli_rotation", on, (angle,), paulis=letters))
    return pool
