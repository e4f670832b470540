"""A diagonal Hessian for circuits that excite a basis state, found without simulating them.

A gate of angle a that mixes the reference with one other determinant has the curvature
(E' - E) / 2 at a = 0, where E and E' are their energies. For a molecule these are the
Epstein-Nesbet denominators. They say how far to move only while they are larger than the
couplings between determinants, which bound the curvature otherwise.
The bits are the same on every machine.
"""

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.model.expression import linear_form
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.starts import without_starts
from qshard.numerics.bit_tables import bit_counts, parities

_EXCITATIONS = {
    "fermionic_single": 0.5,
    "fermionic_double": 0.5,
    "fermionic_single_imag": 0.5,
    "fermionic_double_imag": 0.5,
    "single_excitation": 0.5,
    "double_excitation": 0.5,
    "givens": 2.0,
}
_FLOOR = 0.05
"""Of the median. Determinants as low as the reference must not get unbounded steps."""


def estimate_curvatures(problem: Problem) -> Floats | None:
    """None unless the circuit is X gates and then excitations of that state, in every parameter.

    Also None if the diagonal is too flat to tell the parameters apart.
    """
    if starts := problem.starts:
        alone = replace(problem, circuit=without_starts(problem.circuit, starts), starts=())
        found = estimate_curvatures(alone)
        return None if found is None else np.append(np.ones(len(starts[0])), found)
    reference, uses = 0, list[tuple[int, float, int]]()
    for gate in problem.circuit.gates:
        mask = sum(1 << qubit for qubit in gate.qubits)
        first_half = sum(1 << qubit for qubit in gate.qubits[: len(gate.qubits) // 2])
        if gate.controls or not (gate.name in _EXCITATIONS or (gate.name == "x" and not uses)):
            return None
        if gate.name == "x":
            reference ^= mask
        elif reference & mask in (first_half, mask ^ first_half):
            for atom, factor in linear_form(gate.angles[0])[1].items():
                if atom.operator != "parameter":
                    return None
                uses.append((atom.index, factor * factor * _EXCITATIONS[gate.name], mask))
    count, hamiltonian = len(problem.circuit.parameters), problem.hamiltonian
    if hamiltonian is None or not uses or len({use[0] for use in uses}) < count:
        return None
    parameters, weights, masks = map(np.array, zip(*uses, strict=True))
    gaps, diagonal = np.zeros(len(uses)), hamiltonian.x == 0
    for z, coefficient in zip(
        hamiltonian.z[diagonal], hamiltonian.coefficients[diagonal], strict=True
    ):
        sign = -1 if int(z & reference).bit_count() % 2 else 1
        gaps -= 2 * sign * coefficient * (np.bitwise_count(masks & z) & 1)
    if not np.median(np.abs(gaps)) > _largest_coupling(hamiltonian, reference):
        return None
    curvatures = np.bincount(parameters, weights * np.abs(gaps), count)
    floor = _FLOOR * np.median(curvatures)
    return np.maximum(curvatures, floor) if floor > 0 else None


def _largest_coupling(hamiltonian: PauliSum, reference: int) -> float:
    """Of the reference to another determinant, or of a single term if that is larger."""
    moves = hamiltonian.x != 0
    x, z, coefficients = hamiltonian.x[moves], hamiltonian.z[moves], hamiltonian.coefficients[moves]
    ys, flips = bit_counts(x & z), np.unique(x, return_inverse=True)[1]
    signed = coefficients * (1 - (ys & 2)) * (1 - 2 * parities(z & reference))
    elements = np.bincount(2 * flips + (ys & 1), signed)  # Real and imaginary parts.
    return float(np.abs(np.concatenate([elements, coefficients])).max(initial=0.0))
