"""Whether a plan stores the full vector, one sector, or one irrep of it."""

from collections.abc import Sequence
from math import comb, prod

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import Flip, LoweredCircuit, Operation, Sign
from qshard.arrays import Ints
from qshard.chemistry.molecule import qubit_map
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.sector.density import LOCAL_ORBITALS
from qshard.compiler.sector.detection import find_sector
from qshard.compiler.sector.subgroups import padded_size, subgroups
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.model.relaxation import Relaxation
from qshard.placement.dealing import candidate_splits, most_shards
from qshard.state.layout import Shape, mask_of, members_of
from qshard.state.sector import Sector, Storage

MOST_FLIPPED_QUBITS = 16
"""By one gate of a sector's plan. Its tile must hold them all."""
_FEWEST_LOCAL_QUBITS = 2
"""On each side, so that a tile can hold a single excitation of each spin."""
_LEAST_GAIN = 8
"""If some qubits belong to no conserved count, a sector must be so many times smaller."""
_FEWEST_QUBITS_FOR_SPEED = 18
"""From here on it is also taken if its gates are quicker."""
_MOST_SMALL_QUBITS = 26
"""Up to here the full vector is a fair price for giving work to every rank that was asked for."""
LEAST_GAIN_OF_A_PARITY = 1.4
"""In memory. Each one also halves the kernels' runs. journal/finding-symmetry.md has the times."""
_FEWEST_STATES, _FEWEST_DILUTE_STATES = 1 << 18, 1 << 27
_DILUTE = 0.22
"""The share of ones below which pair passes are quicker than any passes on one irrep."""


def sector_of(problem: Problem, circuit: LoweredCircuit, qubits: int) -> Sector | None:
    """The one that suits the problem's operators best, if the circuit conserves any count."""
    return find_sector(circuit, qubits, measured_flips(problem), spin_up_of(problem))


def spin_up_of(problem: Problem) -> int | None:
    """Return the qubits that must be a sector's rows, if density matrices are measured."""
    order = problem.density_matrices
    return mask_of(qubit_map(problem.circuit.qubits // 2, order)[0].tolist()) if order else None


def measured_flips(problem: Problem) -> Ints:
    flips = np.concatenate([[0], *(each.x for each in problem.operators)])
    return np.unique(flips).astype(np.int64)


def with_group(
    sector: Sector, problem: Problem, circuit: LoweredCircuit, storage: Storage
) -> Sector:
    """The counts alone for "sector", the whole group for "irrep", and else the part that pays."""
    if storage == "sector" or (storage == "auto" and _is_small(sector)):
        return sector
    within = _parities_of(problem.relaxation) if problem.relaxation else None
    for smaller in subgroups(sector, circuit, measured_flips(problem), within=within):
        gain = padded_size(sector) / padded_size(smaller)
        if storage == "auto" and gain < LEAST_GAIN_OF_A_PARITY:
            break
        sector = smaller
    return sector


def _parities_of(space: Relaxation) -> list[int]:
    """List those that every step's integrals keep. Its H psi has no way to leave the storage."""
    qubits = qubit_map(space.active, space.spin_order)
    irreps = np.array(space.irreps[space.core : space.occupied])
    bits = range(int(irreps.max()).bit_length())
    return [mask_of(qubits[:, irreps >> bit & 1 == 1].ravel().tolist()) for bit in bits]


def _is_small(sector: Sector) -> bool:
    """Whether labels would save neither time nor memory that matters."""
    ones, qubits = max(map(sum, sector.counts)), (sector.row_axes | sector.column_axes).bit_count()
    return sector.size < (_FEWEST_DILUTE_STATES if ones < _DILUTE * qubits else _FEWEST_STATES)


def worthwhile_sector(problem: Problem, circuit: LoweredCircuit, qubits: int) -> Sector | None:
    """The same, unless it saves too little memory and no time."""
    sector = sector_of(problem, circuit, qubits)
    is_partial = circuit.counted_qubits < circuit.qubits
    if sector and is_partial and _LEAST_GAIN * sector.size > 1 << qubits:
        return (
            sector if qubits >= _FEWEST_QUBITS_FOR_SPEED and _has_quicker_gates(circuit) else None
        )
    return sector


def _has_quicker_gates(circuit: LoweredCircuit) -> bool:
    """Compares cycles for each amplitude. Only the full vector has CX gates for nothing."""
    density = prod(
        comb(mask.bit_count(), (mask & circuit.initial).bit_count()) / (1 << mask.bit_count())
        for mask in circuit.conserved
        if mask.bit_count() > 1
    )
    sector = full = 0.0
    for each in circuit.operations:
        if isinstance(each, Flip):
            sector += 1.0
        elif not isinstance(each, Sign):
            share = 1 / (1 << len(each.conditions))
            sector += 1.2 * share + 0.3
            full += 0.4 * share + 0.3 if each.conditions else 0.25
    return density * sector < full


def sector_shapes(
    problem: Problem,
    circuit: LoweredCircuit,
    swept: Sequence[Operation],
    full: Shape,
    ranks: int,
    storage: Storage,
) -> list[Shape]:
    """The splits of the sector that are worth planning. None at all means the `full` vector.

    `swept` are the circuit's operations but for those whose result is loaded.
    """
    if storage == "full":
        return []
    sector = (worthwhile_sector if storage == "auto" else sector_of)(problem, circuit, full.qubits)
    tiles = set(map(flipped_qubits, swept))
    widest = max(map(int.bit_count, tiles), default=0)
    if sector is None or widest > MOST_FLIPPED_QUBITS:
        if storage == "auto":
            return []
        reason = "it conserves no number of ones"
        if sector:
            reason = (
                f"one of its gates flips {widest} qubits, and the limit is {MOST_FLIPPED_QUBITS}"
            )
        elif circuit.conserved:
            reason = "the strings of its qubits are too many for the tables"
        raise InputError(f"this circuit cannot use {storage} storage: {reason}. Use --storage auto")
    labelled = with_group(sector, problem, circuit, storage)
    if storage == "irrep" and not labelled.labels:
        gates = "its gates and its pool" if problem.adaptation else "its gates"
        raise InputError(
            f"this circuit cannot use irrep storage: {gates} keep no symmetry beyond the numbers "
            "of particles. Use --storage auto"
        )
    fewest = fewest_local_qubits(problem)
    for each in dict.fromkeys((labelled, sector)):
        shapes = splits_of(replace(full, sector=each), tiles, fewest, ranks)
        idles_ranks = max(map(most_shards, shapes)) < min(ranks, 1 << full.global_bits)
        if not (storage == "auto" and idles_ranks and full.qubits <= _MOST_SMALL_QUBITS):
            return shapes
    return []


def relaxing_shapes(
    problem: Problem,
    circuit: LoweredCircuit,
    swept: Sequence[Operation],
    full: Shape,
    ranks: int,
    storage: Storage,
) -> list[Shape]:
    """List the splits for a problem whose orbitals relax. Its sector's sides must be the spins."""
    assert problem.relaxation
    if storage in ("full", "half"):
        raise InputError(f"orbitals cannot be optimised with {storage} storage. Use --storage auto")
    spin_up = qubit_map(problem.relaxation.active, problem.relaxation.spin_order)[0].tolist()
    rows = mask_of([*spin_up, *range(circuit.qubits, full.qubits, 2)])
    sector = find_sector(circuit, full.qubits, measured_flips(problem), rows)
    tiles = set(map(flipped_qubits, swept))
    is_too_wide = max(map(int.bit_count, tiles), default=0) > MOST_FLIPPED_QUBITS
    if is_too_wide or not (sector and sector.has_two_spins):
        raise InputError(
            "orbitals can be optimised only for a circuit that keeps each spin's electrons, as "
            "uccsd and adapt's fermionic pool do"
        )
    shape = replace(full, sector=with_group(sector, problem, circuit, storage))
    return splits_of(shape, tiles, LOCAL_ORBITALS, ranks)


def fewest_local_qubits(problem: Problem) -> int:
    """Count the qubits of each side of a sector that the problem needs inside a shard."""
    return (
        LOCAL_ORBITALS if problem.density_matrices or problem.relaxation else _FEWEST_LOCAL_QUBITS
    )


def splits_of(shape: Shape, tiles: set[int], fewest: int, ranks: int) -> list[Shape]:
    """List a sector's splits that hold the tiles, and leave `fewest` qubits of each side local."""
    least = {mask_of(members_of(side.axes)[:fewest]) for side in shape.sides}
    return candidate_splits(replace(shape, global_bits=0), tiles | least, ranks)
