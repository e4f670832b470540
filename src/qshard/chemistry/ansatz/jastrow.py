"""The local unitary cluster Jastrow ansatz (LUCJ), started from factorised amplitudes."""

import cmath
import math
from collections.abc import Iterator
from itertools import combinations, islice, pairwise

import numpy as np

from qshard.arrays import Complexes, Floats, Ints
from qshard.chemistry.amplitudes import ClusterAmplitudes
from qshard.chemistry.ansatz.builder import Ansatz, MolecularBuilder, excitation
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.model.circuit import Gate


def lucj(
    molecule: Molecule,
    spin_order: SpinOrder,
    amplitudes: ClusterAmplitudes,
    layers: int = 2,
    local: bool = True,
) -> Ansatz:
    """`layers` layers of controlled phases, with a full orbital rotation around each.

    If `local`, phases join only the two spins of an orbital, and neighbours of one spin.
    """
    builder, count = MolecularBuilder(molecule, spin_order), molecule.orbitals
    basis: Complexes = np.array([np.eye(count, dtype=complex)] * 2)
    factors = islice(_factors(amplitudes, count, builder.closed_shell), layers)
    for layer, (strength, orbitals, levels) in enumerate(factors):
        rotate_orbitals(builder, f"rotation{layer}", orbitals.conj().swapaxes(1, 2) @ basis)
        _jastrow(
            builder, f"jastrow{layer}", 2 * strength * np.multiply.outer(levels, levels), local
        )
        basis = orbitals * np.exp(1j * strength * levels * levels)[:, None]
    singles = _one_body(amplitudes, amplitudes.singles.real, count)
    levels, vectors = np.linalg.eigh(1j * (singles - singles.swapaxes(1, 2)))
    last = vectors * np.exp(-1j * levels)[:, None] @ vectors.conj().swapaxes(1, 2)
    rotate_orbitals(builder, f"rotation{layers}", last @ basis)
    return builder.finish()


def _factors(
    amplitudes: ClusterAmplitudes, count: int, closed_shell: bool
) -> Iterator[tuple[float, Complexes, Floats]]:
    """T2 - T2† as a sum of i strength X^2, largest first, then zeros without end.

    Each X is a one-body operator, given for both spins by its orbitals and their levels.
    """
    same_spin = amplitudes.filled[:, None] // count == amplitudes.empty // count
    i, a = np.nonzero(same_spin)
    matrix = amplitudes.doubles[i[:, None], i, a[:, None], a].real
    alpha = np.count_nonzero(amplitudes.filled[i] < count)
    if closed_shell:
        matrix = np.tile(matrix[:alpha, alpha:], (2, 2))
    else:
        matrix[:alpha, :alpha] /= 2
        matrix[alpha:, alpha:] /= 2
    weights, vectors = np.linalg.eigh(matrix)
    is_empty = np.isin(np.arange(2 * count), amplitudes.empty).reshape(2, count, 1)
    for index in np.argsort(-np.abs(weights), kind="stable"):
        table = np.zeros(same_spin.shape)
        table[i, a] = vectors[:, index]
        hop = _one_body(amplitudes, table, count)
        levels, orbitals = np.linalg.eigh(hop + hop.swapaxes(1, 2))
        if closed_shell:
            levels[1], orbitals[1] = levels[0], orbitals[0]
        for sign in (1, -1):
            phases = np.exp(sign * 0.25j * np.pi * is_empty)
            yield -sign * weights[index] / 4, phases * orbitals, levels
    while True:
        yield 0.0, np.array([np.eye(count, dtype=complex)] * 2), np.zeros((2, count))


def _one_body(amplitudes: ClusterAmplitudes, table: Floats, count: int) -> Floats:
    """The sum of table[i, a] a†i, as one matrix for each spin."""
    matrix = np.zeros((2 * count, 2 * count))
    matrix[np.ix_(amplitudes.empty, amplitudes.filled)] = table.T
    return np.array([matrix[:count, :count], matrix[count:, count:]])


def _jastrow(builder: MolecularBuilder, name: str, couplings: Floats, local: bool) -> None:
    """`couplings` is indexed by spin, orbital, spin, orbital."""
    alpha, beta = builder.qubit
    orbitals = range(len(alpha))
    for p in orbitals:
        for q in [p] if local else orbitals:
            angle = builder.parameter(f"{name}_ab_{p}_{q}", couplings[0, p, 1, q])
            builder.gates.append(Gate("cp", (alpha[p], beta[q]), (angle,)))
    for spin, row in enumerate(builder.qubit):
        for p, q in pairwise(orbitals) if local else combinations(orbitals, 2):
            angle = builder.spin_parameter(f"{name}_{p}_{q}", spin, couplings[spin, p, spin, q])
            builder.gates.append(Gate("cp", (row[p], row[q]), (angle,)))


def rotate_orbitals(builder: MolecularBuilder, name: str, unitaries: Complexes) -> None:
    """Takes orbital q to the sum of unitary[p, q] p, by rotations of neighbours and phases.

    One spin's gates all come before the other's, so that the other's qubits can be global.
    """
    for spin, row in enumerate(builder.qubit):
        gates = []
        for label, orbitals, start in givens_decomposition(
            unitaries[0 if builder.closed_shell else spin]
        ):
            angle = builder.spin_parameter(f"{name}_{label}", spin, start)
            qubits = tuple(row[orbital] for orbital in orbitals)
            is_phase = len(qubits) == 1
            gates.append(Gate("p", qubits, (angle,)) if is_phase else excitation(angle, *qubits))
        builder.gates += reversed(gates)


def rotate_real_orbitals(
    builder: MolecularBuilder, name: str, orthogonal: Floats, among: Ints | None = None
) -> None:
    """As `rotate_orbitals`, for both spins alike. Its phases are signs, so it is real.

    The matrix may be over the orbitals `among` alone.
    """
    steps = list(givens_decomposition(orthogonal.astype(complex)))[::-1]
    for spin, every in enumerate(builder.qubit):
        row = every if among is None else [every[orbital] for orbital in among]
        for label, orbitals, start in steps:
            qubits = tuple(row[orbital] for orbital in orbitals)
            if len(qubits) == 2:
                angle = builder.spin_parameter(f"{name}_{label}", spin, start)
                builder.gates.append(excitation(angle, *qubits))
            elif math.cos(start) < 0:
                builder.gates.append(Gate("z", qubits))


def givens_decomposition(unitary: Complexes) -> Iterator[tuple[str, tuple[int, ...], float]]:
    """Phases of one orbital and rotations of two, last first: a label, the orbitals, the angle."""
    matrix = unitary.copy()
    for column in range(len(matrix) - 1):
        for q in range(len(matrix) - 1, column, -1):
            upper, lower = matrix[q - 1, column], matrix[q, column]
            phase = cmath.phase(lower) - cmath.phase(upper)
            turn = math.atan2(abs(lower), abs(upper))
            cos, sin = math.cos(turn), math.sin(turn)
            matrix[q] *= cmath.exp(-1j * phase)
            matrix[q - 1 : q + 1] = np.array([[cos, sin], [-sin, cos]]) @ matrix[q - 1 : q + 1]
            yield f"phase_{column}_{q}", (q,), phase
            yield f"{column}_{q}", (q, q - 1), turn
    for q in range(len(matrix)):
        yield f"phase_{q}", (q,), cmath.phase(matrix[q, q])
