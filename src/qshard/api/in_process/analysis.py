"""What `analyze` and `ci_matrix` would give for a molecule, from a small sector."""

import time
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from qshard.api.analysis import Analysis
from qshard.api.in_process.sector import SmallSector, mean_of
from qshard.api.notes import ChemistryNotes
from qshard.api.sector import sector_from, sector_operators
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinOrder
from qshard.chemistry.fci import ci_strings, density_matrices
from qshard.model.pauli import PauliSum
from qshard.numerics.bit_tables import parities

_LARGEST = 8


def mean_and_variance(sector: SmallSector, psi: Floats, operator: PauliSum) -> tuple[float, float]:
    lam = sector.matrix(operator).times(psi)
    mean = mean_of(psi, lam)
    return operator.constant + mean, float(np.sum((lam - mean * psi) ** 2))


def analysed(
    sector: SmallSector,
    params: Floats,
    molecule: Molecule,
    operators: Sequence[PauliSum],
    order: SpinOrder,
) -> tuple[Analysis, Floats]:
    """Analyse the circuit's state, and return its CI matrix too.

    The first of the `operators` is the Hamiltonian.
    """
    began, psi = time.perf_counter(), sector.state(sector.circuit, params)
    spins = _spin_operators(molecule.orbitals, order)
    (energy, variance), *rest = (mean_and_variance(sector, psi, x) for x in (*operators, *spins))
    means, largest = [mean for mean, _ in rest], sector.largest(psi, _LARGEST)
    matrix = _ci_matrix(sector, psi, molecule, order)
    one, two = density_matrices(matrix, molecule.orbitals, molecule.electrons)
    analysis = Analysis(
        qubits=molecule.qubits,
        amplitudes=dict(zip(largest.indices.tolist(), largest.amplitudes.tolist(), strict=True)),
        counts={},
        marginals=None,
        seed=None,
        measured=None,
        energy=energy,
        variance=variance,
        observables=means[: -len(spins)],
        sector=sector_from(means[-len(spins) :], molecule.electrons, order),
        one_rdm=one,
        two_rdm=two,
        seconds=time.perf_counter() - began,
        setup_seconds=0.0,
        active_ranks=0,
        bytes_sent=0,
        bytes_sent_by_rank=(),
        wire_bytes=0,
        retries=0,
        phase_seconds={},
    )
    return analysis, matrix


@lru_cache(4)
def _spin_operators(orbitals: int, order: SpinOrder) -> list[PauliSum]:
    return sector_operators(ChemistryNotes(orbitals=orbitals, spin_order=order))


def _ci_matrix(sector: SmallSector, psi: Floats, molecule: Molecule, order: SpinOrder) -> Floats:
    rows, columns, passed = ci_strings(molecule.orbitals, molecule.electrons, order)
    up = sector.determinants & np.bitwise_or.reduce(rows)
    across = columns.searchsorted(sector.determinants ^ up)
    matrix = np.zeros((len(rows), len(columns)))
    matrix[rows.searchsorted(up), across] = psi * (1 - 2 * parities(up & passed[across]))
    return matrix
