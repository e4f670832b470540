"""Full configuration interaction: the exact ground-state energy of a small molecule.

The Hamiltonian is applied as by Knowles and Handy, and Davidson's method finds its lowest level.
PySCF applies it sooner, and does so where that is worth its import and it accepts the integrals.
"""

import math
import os
import tempfile
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import combinations
from typing import Any, TypeAlias

import numpy as np
from msgspec.structs import replace

from qshard import progress
from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.axial import (
    MomentumMeter,
    axial_momentum,
    broken_axis,
    is_nearly_cylindrical,
    momentum_meter,
)
from qshard.chemistry.blas import one_blas_thread
from qshard.chemistry.constant_isym import require_one_reading
from qshard.chemistry.energy_unit import common_level
from qshard.chemistry.molecule import Molecule, SpinOrder, diagonal_energies, qubit_map
from qshard.chemistry.point_groups import Target
from qshard.chemistry.projection import Projector
from qshard.chemistry.pyscf_import import has_pyscf, single_threaded_pyscf
from qshard.chemistry.spinors import with_one_spin
from qshard.chemistry.state_counts import target_state_count
from qshard.errors import InputError, QshardError
from qshard.numerics.bit_tables import deposit_bits

MAX_DETERMINANTS = 250_000
"""Without PySCF."""
CHEAP_DETERMINANTS = 1_000_000

_CHEAP_PRODUCTS = 2e9
"""Without PySCF's full CI, an iteration takes the determinants times the integrals."""
_QUICK_DETERMINANTS, _PYSCF_DETERMINANTS = 5000, 50_000_000
_IN_MEMORY = 1 << 32
"""A subspace of more bytes is kept in a temporary file."""
_MAX_ITERATIONS = 3000
_RESIDUAL, _ROUNDING = 1e-10, 1e-13
"""A state that lies d lower is missed by a chance of about the residual over d. That cannot fall
below the second, times the size of the diagonal."""
_LARGEST_COUPLING = 1e4
"""In units that make it larger, rounding could keep the residual above its limit."""
_HIGHEST_EXCESS = 10.0
"""A start has as much of any higher determinant as of one that lies so far above the lowest."""
_PURITY = 1e-3
"""The length of a state's part outside the target. Its square bounds the effect on the energy."""
_IMPURE_RESIDUAL = 1e-7
"""Below this, a residual may be mostly rounding outside the target, which no direction removes."""
_CANCELLED = 0.1
"""A direction of which a smaller share is new is projected again, as its rounding has grown."""
_LARGEST_SUBSPACE = 24
"""Up to `MAX_DETERMINANTS` it is twice that, so that a restart keeps a crowd of close states."""
_MOST_PASSED_STATES = 8
"""Of another Lz, for each wanted state."""
_BLOCK_DETERMINANTS, _RESTART_DETERMINANTS = 512, 1 << 16
_NO_STATE = "the active space has no state of that spin and symmetry"

_Operator: TypeAlias = Callable[[Numbers], Numbers]
_Eigenpair: TypeAlias = tuple[float, Numbers]


def determinant_count(molecule: Molecule) -> int:
    """The size of the full-CI space."""
    if molecule.spinors:
        return math.comb(molecule.qubits, sum(molecule.electrons))
    return math.prod(math.comb(molecule.orbitals, count) for count in molecule.electrons)


def most_determinants(molecule: Molecule) -> int:
    """For which `exact_energy` is computed."""
    return _PYSCF_DETERMINANTS if molecule.real_orbitals and has_pyscf() else MAX_DETERMINANTS


def is_cheap(molecule: Molecule) -> bool:
    """Whether full CI takes minutes at most, and so less than training does."""
    size = determinant_count(molecule)
    if molecule.is_complex or molecule.spinors:
        width = molecule.qubits if molecule.spinors else molecule.orbitals
        if size * width**4 >= _CHEAP_PRODUCTS:
            return False
    return size <= min(CHEAP_DETERMINANTS, most_determinants(molecule))


def require_within_limit(molecule: Molecule) -> None:
    if (size := determinant_count(molecule)) > (most := most_determinants(molecule)):
        raise InputError(
            f"the exact energy needs {size:,} determinants, and the limit is {most:,}; use a "
            f"smaller active space{' or install PySCF' * (not has_pyscf())}"
        )


def exact_energy(molecule: Molecule) -> float:
    """The full-CI energy: the lowest with the molecule's numbers of alpha and beta electrons.

    If the spins mix, it is the lowest with their sum. If the molecule was given a multiplicity or
    an irrep, it is that of its target. A source that may mean another state is refused.
    """
    if molecule.unmet_wish:
        raise InputError(molecule.unmet_wish)
    is_given = molecule.target.multiplicity or molecule.target.irrep is not None
    [(energy, state)] = _lowest_states(molecule if is_given else replace(molecule, target=Target()))
    if molecule.target.ignores_isym and (group := molecule.point_group):
        alpha, beta = (strings_of(molecule.orbitals, count) for count in molecule.electrons)
        row, column = divmod(int(abs(state).argmax()), len(beta))
        unpaired = [k for k in range(molecule.orbitals) if (alpha[row] ^ beta[column]) >> k & 1]
        lowest = [(group.irrep_of(unpaired, ()), energy)]
        require_one_reading(molecule, lowest, lambda other: [target_energy(other)])
    return energy


def target_energy(molecule: Molecule) -> float:
    """As `exact_energy`, but the target may also be the symmetry of the reference alone."""
    return _lowest_states(molecule)[0][0]


def target_energies(molecule: Molecule, count: int) -> Floats:
    """Find the target's `count` lowest energies."""
    return np.sort([energy for energy, _ in _lowest_states(molecule, count)])


def _lowest_states(molecule: Molecule, count: int = 1) -> list[_Eigenpair]:
    """Find the target's lowest states, from random starts that avoid the others.

    Each needs a new start, since the state that was found is all that the old one has of its level.
    Where H does not keep Lz, its eigenstates are told apart by their mean of Lz^2.
    """
    found, below, meter = list[_Eigenpair](), list[Numbers](), momentum_meter(molecule)
    while len(found) < count:
        if meter and len(below) >= min(_MOST_PASSED_STATES * count, target_state_count(molecule)):
            raise broken_axis(molecule) if len(below) > len(found) else InputError(_NO_STATE)
        energy, state, squared = _lowest_state(molecule, below, meter)
        below.append(state)
        if not meter or meter.is_wanted(squared):
            found.append((energy, state))
        elif axial_momentum(molecule) or not meter.is_another(squared):
            raise broken_axis(molecule)
    return found


def _lowest_state(
    molecule: Molecule, below: Sequence[Numbers], meter: MomentumMeter | None
) -> tuple[float, Numbers, float]:
    """Find the lowest state that is orthogonal to those `below`, with its energy and Lz^2."""
    require_within_limit(molecule)
    size, most = determinant_count(molecule), most_determinants(molecule)
    if molecule.spinors:
        molecule = with_one_spin(molecule.constant, *molecule.spinors, sum(molecule.electrons))
    if molecule.energy_unit < 1:
        level = common_level(molecule.one_body)
        molecule = replace(
            molecule,
            constant=molecule.constant + level * sum(molecule.electrons),
            one_body=molecule.one_body - level * np.eye(molecule.orbitals),
        )
    hopping = abs(molecule.one_body * (1 - np.eye(molecule.orbitals))).max()
    unit = usual_unit(max(abs(molecule.one_body).max(), abs(molecule.two_body).max()), hopping)
    molecule = replace(
        molecule, one_body=molecule.one_body / unit, two_body=molecule.two_body / unit
    )
    alpha, beta = (strings_of(molecule.orbitals, count) for count in molecule.electrons)
    diagonal, project = _diagonal(molecule, alpha, beta), Projector(molecule, alpha, beta)
    top = diagonal.max()
    diagonal[~project.allowed] = top
    if not project(np.random.default_rng(0).normal(size=size)).round(6).any():
        raise InputError(_NO_STATE)

    def lowest(apply: _Operator) -> tuple[float, Numbers, float]:
        """Projections cost more than the Hamiltonian, and the target is often lowest without."""
        in_irrep = partial(np.multiply, project.allowed)
        for onto_target in in_irrep, project:
            keep = partial(_orthogonal_part, below, onto_target)
            within = partial(_within, keep, apply, top)
            with one_blas_thread():
                _, state = _davidson(within, diagonal, keep, molecule.is_complex, len(below))
            if np.linalg.norm((pure := project(state)) - state) < _PURITY:
                break
        if is_nearly_cylindrical(molecule):  # Then no state of pure Lz is an eigenstate.
            with one_blas_thread():
                _, state = _davidson(apply, diagonal, in_irrep, molecule.is_complex, near=pure)
        # Davidson's own value has the projector's error, times the width of the spectrum.
        energy = molecule.constant + unit * float(np.vdot(state, apply(state)).real)
        squared = project.mean_momentum_squared(state, meter) if meter else 0.0
        return energy, _new_direction(pure, np.reshape(below, (-1, size)), np.asarray), squared

    try:
        if size > _QUICK_DETERMINANTS and most > MAX_DETERMINANTS:
            with single_threaded_pyscf("full CI") as pyscf:
                return lowest(_pyscf_hamiltonian(pyscf, molecule))
        return lowest(_hamiltonian(molecule, alpha, beta))
    finally:
        progress.report(None)


def usual_unit(largest: float, hopping: float) -> float:
    """A power of two, in which the eigensolvers' thresholds suit couplings of these sizes.

    It is 1 for molecules in hartree. A large repulsion alone does not raise it, since the hopping
    then sets the gaps.
    """
    size = max(min(largest, 1.0), hopping, largest / _LARGEST_COUPLING)
    return 1.0 if not size or 1 / 8 < size < 256 else math.ldexp(1.0, math.frexp(size)[1] - 1)


def _orthogonal_part(states: Sequence[Numbers], project: _Operator, vector: Numbers) -> Numbers:
    for state in states:
        vector = vector - np.vdot(state, vector) * state
    return project(vector)


def _within(project: _Operator, apply: _Operator, top: float, vector: Numbers) -> Numbers:
    """The operator on the vectors that `project` keeps. All others have the eigenvalue `top`."""
    return project(apply(vector) - top * vector) + top * vector


def _pyscf_hamiltonian(pyscf: Any, molecule: Molecule) -> _Operator:
    solver = pyscf.fci.direct_spin1 if molecule.restricted else pyscf.fci.direct_uhf
    integrals = molecule.one_body, molecule.two_body
    one, two = (each[0] if molecule.restricted else each for each in integrals)
    space = molecule.orbitals, molecule.electrons
    absorbed = solver.absorb_h1e(one, two, *space, 0.5)
    return lambda vector: np.asarray(solver.contract_2e(absorbed, vector, *space)).ravel()


def _random_start(excess: Floats, seed: int) -> Floats:
    """It favours low determinants, but no symmetry."""
    weights = (np.minimum(excess, _HIGHEST_EXCESS) + 0.3) ** -3
    start: Floats = np.random.default_rng(seed).normal(size=len(excess)) * weights
    return start / np.linalg.norm(start)


def lowest_eigenvalue(apply: _Operator, diagonal: Floats, is_complex: bool = False) -> float:
    """Of the Hermitian operator that `apply` applies, and that has this `diagonal`."""
    with one_blas_thread():
        return _davidson(apply, diagonal, np.asarray, is_complex)[0]


def _subspace(shape: tuple[int, ...], dtype: type) -> Numbers:
    if (size := math.prod(shape) * np.dtype(dtype).itemsize) <= _IN_MEMORY:
        return np.empty(shape, dtype)
    with tempfile.TemporaryFile() as file:
        try:
            os.posix_fallocate(file.fileno(), 0, size)  # Later, a full disk would kill the process.
        except OSError as error:
            raise QshardError(
                f"the exact energy needs {size / 2**30:.1f} GiB in {tempfile.gettempdir()}: "
                f"{error.strerror}. Set TMPDIR to another folder"
            ) from None
        return np.asarray(np.memmap(file, dtype, shape=shape))


def _new_direction(vector: Numbers, basis: Numbers, project: _Operator) -> Numbers:
    """Return the wanted part of a vector outside an orthonormal basis, at length 1."""
    share = 0.0
    for _ in range(2):  # The second round removes the first one's rounding.
        before = np.linalg.norm(vector)
        if share < _CANCELLED:
            vector = project(vector)
        vector -= (basis @ vector.conj()).conj() @ basis
        length = np.linalg.norm(vector)
        vector /= length
        share = float(length / before)
    return vector


def _davidson(
    apply: _Operator,
    diagonal: Floats,
    project: _Operator,
    is_complex: bool,
    seed: int = 0,
    near: Numbers | None = None,
) -> _Eigenpair:
    """Find the lowest state, or else the one that is most like the vector `near`.

    For the lowest, the start is random and the preconditioner positive, so no symmetry is favoured.
    """
    excess = diagonal - diagonal.min()
    most = _LARGEST_SUBSPACE * (2 if len(diagonal) <= MAX_DETERMINANTS else 1)
    basis, images = both = _subspace((2, most, len(diagonal)), complex if is_complex else float)
    projected = np.zeros((most, most), basis.dtype)
    direction = (_random_start(excess, seed) if near is None else near).astype(basis.dtype)
    tolerance = max(_RESIDUAL, _ROUNDING * float(abs(diagonal).max()))
    used, convergence = 0, _Convergence(tolerance)
    for _ in range(_MAX_ITERATIONS):
        direction = _new_direction(direction, basis[:used], project)
        basis[used], images[used] = direction, apply(direction)
        used += 1
        projected[used - 1, :used] = basis[:used] @ images[used - 1].conj()
        values, vectors = np.linalg.eigh(projected[:used, :used])
        if near is not None:
            likest = int(abs(basis[:used] @ near.conj() @ vectors).argmax())
            order = [likest, *range(likest), *range(likest + 1, used)]
            values, vectors = values[order], vectors[:, order]
        residual = vectors[:, 0] @ images[:used] - values[0] * (vectors[:, 0] @ basis[:used])
        if np.linalg.norm(residual) < _IMPURE_RESIDUAL:
            residual = project(residual)
        if (length := float(np.linalg.norm(residual))) < tolerance or used == len(diagonal):
            return float(values[0]), vectors[:, 0] @ basis[:used]
        convergence.note(length)
        direction = residual / (excess + max(diagonal.min() - values[0], 0.05))
        if used == most:
            used = 5 * most // 12
            for first in range(0, len(diagonal), _RESTART_DETERMINANTS):
                block = both[..., first : first + _RESTART_DETERMINANTS]
                block[:, :used] = vectors[:, :used].T @ block
            projected[:used, :used] = np.diag(values[:used])
    raise QshardError(f"the exact energy did not converge in {_MAX_ITERATIONS} iterations")


class _Convergence:
    """Reports progress from residuals, which fall by about the same factor in each iteration."""

    def __init__(self, target: float) -> None:
        self._target, self._began = target, time.monotonic()
        self._first, self._least = 0.0, math.inf

    def note(self, residual: float) -> None:
        self._first, self._least = self._first or residual, min(self._least, residual)
        seconds = time.monotonic() - self._began
        if seconds >= 1 and self._first > self._least > self._target:
            share = math.log(self._first / self._least) / math.log(self._first / self._target)
            progress.report(progress.Progress("exact energy", share, seconds * (1 - share) / share))


def strings_of(orbitals: int, electrons: int) -> Ints:
    """Every filling of one spin's orbitals as a bit mask, in rising order."""
    fillings = combinations(range(orbitals), electrons)
    return np.sort([sum(1 << orbital for orbital in filled) for filled in fillings])


def ci_strings(orbitals: int, counts: tuple[int, int], order: SpinOrder) -> tuple[Ints, Ints, Ints]:
    """The qubits of each row and each column, and for each column those of rows that negate it.

    PySCF puts alpha operators first, so each changes places with the beta ones below it.
    """
    alpha, beta = (strings_of(orbitals, count) for count in counts)
    up, down = qubit_map(orbitals, order).tolist()
    passed = np.zeros_like(beta)
    for shift in range(1, orbitals if order == "interleaved" else 0):
        passed ^= beta << shift
    return deposit_bits(alpha, up), deposit_bits(beta, down), deposit_bits(passed, up)


def density_matrices(
    matrix: Floats, orbitals: int, electrons: tuple[int, int]
) -> tuple[Floats, Floats]:
    """Of a real CI matrix, summed over spin and in PySCF's order."""
    from qshard.chemistry.fci_moves import apply_moves, single_moves

    column, vector = np.arange(orbitals**2).reshape(orbitals, orbitals), matrix.ravel()
    alpha, beta = (single_moves(strings_of(orbitals, n), column, n) for n in electrons)
    products = np.zeros((column.size + 1,) * 2)
    with one_blas_thread():
        for first in range(0, len(vector), _BLOCK_DETERMINANTS):
            own = vector[first : first + _BLOCK_DETERMINANTS]
            block = np.zeros((len(own), len(products)))
            block[:, -1] = own
            apply_moves(vector, block, first, *alpha, *beta, False)
            products += block.T @ block
    one = products[-1, :-1].reshape(column.shape)
    two = products[:-1, :-1].reshape(column.shape * 2).transpose(0, 1, 3, 2)
    return one, two - np.einsum("qr,ps->pqrs", np.eye(orbitals), one)


def _diagonal(molecule: Molecule, alpha: Ints, beta: Ints) -> Floats:
    count, (single, pair) = molecule.orbitals, diagonal_energies(molecule)
    up, down = ((each[:, None] >> np.arange(count)) & 1 for each in (alpha, beta))
    of_up = up @ single[:count] + (up @ pair[:count, :count] * up).sum(axis=1) / 2
    of_down = down @ single[count:] + (down @ pair[count:, count:] * down).sum(axis=1) / 2
    return np.ravel(of_up[:, None] + of_down + up @ pair[:count, count:] @ down.T)


def _hamiltonian(molecule: Molecule, alpha: Ints, beta: Ints) -> _Operator:
    """H = sum of k_pq E_pq + 1/2 sum of (pq|rs) E_pq E_rs, where E_pq = p†q of one spin.

    For a block of determinants, every E_rs is applied, one matrix product contracts the results
    with the integrals, and every E_pq is applied to those. Operators that have the same integrals
    share a column: E_pq and E_qp for real orbitals, and the two spins for restricted ones.
    """
    from qshard.chemistry.fci_moves import apply_moves, single_moves

    count, spins = molecule.orbitals, range(1 if molecule.restricted else 2)
    p, q = np.indices((count, count)).reshape(2, -1)
    if molecule.real_orbitals:
        p, q = p[p >= q], q[p >= q]
    column = np.zeros((count, count), np.int64)
    column[q, p] = np.arange(len(p))
    column[p, q] = np.arange(len(p))
    one = molecule.one_body - np.einsum("sprrq->spq", molecule.two_body[::2]) / 2
    two = np.block([[molecule.coulomb(a, b)[q, p][:, p, q] for b in spins] for a in spins])
    integrals = np.vstack([two / 2, one[: len(spins), p, q].ravel()])
    moves = (
        *single_moves(alpha, column, molecule.electrons[0]),
        *single_moves(beta, column + spins[-1] * len(p), molecule.electrons[1]),
    )
    excited = np.empty((_BLOCK_DETERMINANTS, len(integrals)), integrals.dtype)

    def apply(vector: Numbers) -> Numbers:
        image = np.zeros_like(vector)
        for first in range(0, len(vector), _BLOCK_DETERMINANTS):
            block = excited[: len(vector) - first]
            block[:, :-1], block[:, -1] = 0, vector[first : first + len(block)]
            apply_moves(vector, block, first, *moves, False)
            apply_moves(image, block @ integrals, first, *moves, True)
        return image

    return apply
