"""Finds how the orbitals of one Hamiltonian continue into those of a similar one.

Between two geometries an orbital can change sign or place, and a degenerate shell can rotate.
Runs and FCIDUMPs keep no basis functions to overlap, so the match is made on the integrals: it is
the orthogonal map under which those of the new Hamiltonian are closest to the old ones.
"""

import numpy as np
from msgspec import Struct

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import SpinOrder, qubit_map
from qshard.model.pauli import PauliSum

_DEGENERATE = 1e-4
_GREEDY_ATTEMPTS = 5
_SAMPLED_DIRECTIONS = 1500
_REFINEMENT_STEPS = 150


class OrbitalIntegrals(Struct, frozen=True, eq=False):
    """What orbitals are recognised by. Unrestricted ones count all alpha orbitals first."""

    fock: Floats
    coulomb: Floats
    """(pq|rs) between electrons of opposite spin."""
    kinds: Ints
    """Only orbitals of one kind, that is of equal spin and occupation, are matched."""

    def rotated(self, orbitals: Floats) -> "OrbitalIntegrals":
        """Over the columns of `orbitals`, each of which lies within one kind."""
        coulomb = transform_indices(self.coulomb, orbitals)
        kinds = self.kinds[np.abs(orbitals).argmax(axis=0)]
        return OrbitalIntegrals(orbitals.T @ self.fock @ orbitals, coulomb, kinds)

    def squared_distance(self, other: "OrbitalIntegrals") -> float:
        errors = self.fock - other.fock, self.coulomb - other.coulomb
        return float(sum(np.vdot(error, error) for error in errors))


def transform_indices(tensor: Floats, matrix: Floats) -> Floats:
    """Contracts each index of `tensor` with the rows of `matrix`."""
    for _ in range(tensor.ndim):
        tensor = np.tensordot(tensor, matrix, (0, 0))
    return tensor


def orbital_integrals(
    hamiltonian: PauliSum, spin_order: SpinOrder, filled: Floats, restricted: bool
) -> OrbitalIntegrals:
    """Read back from a Jordan-Wigner Hamiltonian. `filled` is its reference, by [spin, orbital].

    p†q + q†p holds the string X Z...Z X with weight 1/2, and p†p holds Z with weight -1/2. No other
    operator does, so the string's coefficient is the one-body integral at half filling. Likewise
    the product of an alpha and a beta string gives (pq|rs).
    """
    count = filled.shape[1]
    bits = 1 << qubit_map(count, spin_order)
    low, high = (
        np.minimum(bits[:, :, None], bits[:, None]),
        np.maximum(bits[:, :, None], bits[:, None]),
    )
    x, z = low ^ high, np.where(low == high, low, high - 2 * low)
    weights = np.where(low == high, -0.5, 0.5)
    strings = zip(hamiltonian.x.tolist(), hamiltonian.z.tolist(), strict=True)
    terms = dict(zip(strings, hamiltonian.coefficients.tolist(), strict=True))
    coefficient = np.vectorize(lambda *masks: terms.get(masks, 0.0), otypes=[float])
    one_body = coefficient(x, z) / weights
    both_x, both_z = (np.bitwise_xor.outer(*masks) for masks in (x, z))
    quarter_turns = 2 * np.bitwise_count(np.bitwise_and.outer(z[0], x[1])).astype(int)
    quarter_turns -= np.bitwise_count(both_x & both_z)
    coulomb = coefficient(both_x, both_z) * (1 - (quarter_turns & 2)) / np.multiply.outer(*weights)
    if restricted:
        field = np.einsum("pqkk->pqk", coulomb) - np.einsum("pkkq->pqk", coulomb) / 2
        occupations = filled.sum(axis=0)
        return OrbitalIntegrals(
            one_body[0] + field @ (occupations - 1), coulomb, occupations.astype(int)
        )
    fock, both = np.zeros((2 * count,) * 2), np.zeros((2 * count,) * 4)
    fock[:count, :count], fock[count:, count:] = one_body
    both[:count, :count, count:, count:] = coulomb
    kinds = (filled + np.array([[0], [2]])).ravel().astype(int)
    return OrbitalIntegrals(fock, both + both.transpose(2, 3, 0, 1), kinds)


def match_orbitals(old: OrbitalIntegrals, new: OrbitalIntegrals) -> Floats:
    """Column p is old orbital p over the new ones, or zero if none is left for it.

    A greedy match knows least about its first orbital, so several are tried in that place.
    """
    if len(old.kinds) > len(new.kinds):
        return match_orbitals(new, old).T
    firsts = np.unique(np.linspace(0, len(old.kinds) - 1, _GREEDY_ATTEMPTS).round().astype(int))
    matches = [_match_greedily(old, new, first) for first in firsts.tolist()]
    distances = np.array([old.squared_distance(new.rotated(each)) for each in matches])
    return matches[int(np.argmax(distances < distances.min() + 1e-10))]


def match_canonically(old: OrbitalIntegrals, new: OrbitalIntegrals) -> Floats:
    """As `match_orbitals`, by way of both sets' canonical orbitals, which no mixing changes."""
    before, after = _canonical_orbitals(old), _canonical_orbitals(new)
    old, new = old.rotated(before), new.rotated(after)
    return after @ refine_match(old, new, match_orbitals(old, new)) @ before.T


def _canonical_orbitals(integrals: OrbitalIntegrals) -> Floats:
    orbitals = np.zeros_like(integrals.fock)
    for kind in np.unique(integrals.kinds):
        block = np.ix_(*[integrals.kinds == kind] * 2)
        orbitals[block] = np.linalg.eigh(integrals.fock[block])[1]
    return orbitals


def _match_greedily(old: OrbitalIntegrals, new: OrbitalIntegrals, first: int) -> Floats:
    """Next is always the orbital that is coupled most strongly to those before it, since those
    couplings fix its sign and its direction within a degenerate shell.
    """
    matrix, done = np.zeros((len(new.kinds), len(old.kinds))), list[int]()
    shells = _degenerate_shells(new)
    waiting = np.roll(np.arange(len(old.kinds)), -first).tolist()
    while waiting:
        couplings = np.square(old.coulomb[np.ix_(waiting, done, done, done)]).sum(axis=(1, 2, 3))
        orbital = waiting.pop(int(couplings.argmax()))
        # In both, the orbital to be matched comes first and those already matched last.
        target = old.rotated(np.eye(len(old.kinds))[:, [orbital, *done]])
        options = []
        for place, (kind, shell) in enumerate(shells):
            if kind == old.kinds[orbital] and shell.size:
                directions = _directions(shell.shape[1])
                errors = _mismatch(
                    target, new.rotated(np.hstack([shell, matrix[:, done]])), directions
                )
                errors -= 1e-12 * (
                    directions @ shell[orbital]
                )  # A tie leaves the orbital as it is.
                options.append((errors.min(), place, directions[errors.argmin()]))
        if options:
            _, place, direction = min(options, key=lambda option: option[0])
            kind, shell = shells[place]
            matrix[:, orbital] = shell @ direction
            shells[place] = kind, shell @ np.linalg.svd(direction[None])[2][1:].T
            done.append(orbital)
    return matrix


def refine_match(old: OrbitalIntegrals, new: OrbitalIntegrals, matrix: Floats) -> Floats:
    """Lets an orthogonal `matrix` mix all orbitals of a kind, as they do at an avoided crossing.

    Gradient descent on the squared distance, with Barzilai-Borwein steps.
    """
    same_kind, identity = old.kinds[:, None] == old.kinds, np.eye(len(matrix))
    best, least, step, previous = matrix, np.inf, 1e-3, None
    for _ in range(_REFINEMENT_STEPS):
        found = new.rotated(matrix)
        fock_error, coulomb_error = found.fock - old.fock, found.coulomb - old.coulomb
        if (distance := old.squared_distance(found)) < least:
            best, least = matrix, distance
        slope = found.fock @ fock_error + 2 * np.tensordot(
            found.coulomb, coulomb_error, ((1, 2, 3), (1, 2, 3))
        )
        slope = (slope - slope.T) * same_kind
        if np.abs(slope).max() < 1e-9:
            break
        if previous is not None:
            step *= np.sum(previous**2) / max(abs(np.sum(previous * (previous - slope))), 1e-30)
        step, previous = min(step, 0.2 / np.abs(slope).max()), slope
        matrix = matrix @ np.linalg.solve(identity + step * slope / 2, identity - step * slope / 2)
    return best


def _degenerate_shells(integrals: OrbitalIntegrals) -> list[tuple[int, Floats]]:
    """The kind of each, and its orbitals as columns."""
    levels, kinds = integrals.fock.diagonal(), integrals.kinds
    order = np.lexsort((levels, kinds))
    breaks = (np.diff(levels[order]) > _DEGENERATE) | (np.diff(kinds[order]) != 0)
    groups = np.split(order, np.flatnonzero(breaks) + 1)
    return [(int(kinds[group[0]]), np.eye(len(levels))[:, group]) for group in groups]


def _directions(dimension: int) -> Floats:
    """Unit vectors as rows: the axes with both signs, and in a shell of up to five many more."""
    samples = _SAMPLED_DIRECTIONS * (1 < dimension <= 5)
    rows = np.vstack(
        [np.eye(dimension), np.random.default_rng(0).normal(size=(samples, dimension))]
    )
    return np.asarray(np.vstack([rows, -rows]) / np.tile(np.linalg.norm(rows, axis=1), 2)[:, None])


def _mismatch(target: OrbitalIntegrals, options: OrbitalIntegrals, directions: Floats) -> Floats:
    """For each direction v, the squared error of the integrals that hold v and matched orbitals."""
    size = directions.shape[1]
    errors = np.zeros(len(directions))
    for pattern in "vm", "vv", "vmmm", "vvmm", "vmvm", "vvvm", "vvvv":
        new, old = (each.fock if len(pattern) == 2 else each.coulomb for each in (options, target))
        new = new[tuple(slice(size) if each == "v" else slice(size, None) for each in pattern)]
        old = old[tuple(0 if each == "v" else slice(1, None) for each in pattern)].ravel()
        products = np.ones((len(directions), 1))
        for _ in range(pattern.count("v")):
            products = (products[:, :, None] * directions[:, None]).reshape(len(directions), -1)
        v_first = np.argsort([each != "v" for each in pattern], kind="stable")
        new = new.transpose(v_first).reshape(products.shape[1], len(old))
        if len(old) > len(new):  # Many integrals: shrink them to the few directions that vary.
            triangle = np.asarray(np.linalg.qr(np.vstack([new, old]).T, mode="r"))
            new, old = triangle[:, :-1].T, triangle[:, -1]
        errors += np.square(products @ new - old).sum(axis=1)
    return errors
