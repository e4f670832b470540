"""Random terms in rotated bases, and what they do, from sparse matrices of single modes."""

import numpy as np
from scipy import sparse

from qshard.arithmetic.rotated import RotatedBasis, RotatedTerms, SpinBlock
from qshard.state.layout import mask_of


def random_layers(rng, orbitals, depth=2):
    pairs = len(orbitals) // 2
    drawn = (rng.permutation(orbitals)[: 2 * pairs].reshape(pairs, 2) for _ in range(depth))
    return tuple(np.sort(layer).astype(np.int64) for layer in drawn)


def symmetric(rng, *shape):
    values = rng.normal(size=shape) / shape[-1]
    return values + values.swapaxes(-1, -2)


def random_block(rng, count, moved, depths=(1, 2)):
    inside = np.outer(*[np.isin(range(count), moved)] * 2)
    bases = (
        RotatedBasis(
            layers=random_layers(rng, moved, depth),
            within=symmetric(rng, count, count, count) * inside,
            one_body=None if number else symmetric(rng, count, count) * inside,
        )
        for number, depth in enumerate(depths)
    )
    return SpinBlock(orbitals=mask_of(map(int, moved)), bases=tuple(bases))


def random_blocks(rng, count):
    some = sorted(rng.permutation(count)[: max(1, count - 3)])
    return random_block(rng, count, range(count), (0, 2, 1)), random_block(rng, count, some)


def random_terms(rng, rows, columns, turned=None):
    """If only some row orbitals are `turned`, the rows have no terms of their own."""
    bases = []
    for depth, is_between, is_within in (0, 1, 1), (2, 1, 0), (1, 0, 1), (2, 1, 1):
        is_within = is_within and turned is None
        basis = RotatedBasis(
            layers=random_layers(rng, range(rows) if turned is None else turned, depth),
            between=symmetric(rng, rows, columns, columns) if is_between else None,
            within=symmetric(rng, rows, rows, rows) if is_within else None,
            one_body=symmetric(rng, rows, rows) if is_within and depth == 1 else None,
        )
        bases.append(basis)
    blocks = random_blocks(rng, columns)
    return RotatedTerms(constant=0.7, row_bases=tuple(bases), column_blocks=blocks)


class Modes:
    """The operators of one side's orbitals, on arrays whose first index is one of these strings."""

    def __init__(self, strings, count):
        self.first, cores = annihilators(list(strings), count)
        self.second = annihilators(cores, count)[0]

    def one_body(self, matrix, state):
        return moved(self.first, matrix, [mode @ state for mode in self.first])

    def within(self, basis, orbitals, state):
        image, cores = np.zeros_like(state), [mode @ state for mode in self.first]
        for orbital, weights in zip(orbitals.T, basis.within, strict=True):
            mode = sum(part * plain for part, plain in zip(orbital, self.second, strict=True))
            counted = [mode.T @ (mode @ core) for core in cores]
            image += moved(self.first, orbitals @ weights @ orbitals.T, counted)
        if basis.one_body is not None:
            image += self.one_body(orbitals @ basis.one_body @ orbitals.T, state)
        return image

    def blocks(self, blocks, state):
        chains = (along(block.bases, len(self.first)) for block in blocks)
        return sum((self.within(*link, state) for chain in chains for link in chain), 0 * state)


def annihilators(strings, count):
    smaller, entries = {}, [[] for _ in range(count)]
    for number, string in enumerate(map(int, strings)):
        for orbital in range(count):
            if string >> orbital & 1:
                target = smaller.setdefault(string - (1 << orbital), len(smaller))
                sign = (-1) ** (string % (1 << orbital)).bit_count()
                entries[orbital].append((sign, target, number))
    columns = (np.array(own, int).reshape(-1, 3).T for own in entries)
    shape = len(smaller), len(strings)
    return [sparse.csr_array((own[0], own[1:]), shape, float) for own in columns], list(smaller)


def moved(modes, matrix, cores):
    return sum(
        mode.T @ mixed for mode, mixed in zip(modes, np.tensordot(matrix, cores, 1), strict=True)
    )


def along(bases, count):
    """Yield each basis of a chain, and the matrix whose columns are its orbitals."""
    orbitals = np.eye(count)
    for basis in bases:
        for layer in basis.layers:
            for pair in layer:
                orbitals[:, pair] = orbitals[:, pair] @ [[1, -1], [1, 1]] / np.sqrt(2)
        yield basis, orbitals


def image_of(terms, rows, columns, state):
    """Return the terms times a matrix, if all row modes come before the column modes."""
    image = terms.constant * state + columns.blocks(terms.column_blocks, state.T).T
    for basis, orbitals in along(terms.row_bases, len(rows.first)):
        if basis.within is not None:
            image += rows.within(basis, orbitals, state)
        if basis.between is not None:
            for orbital, weights in zip(orbitals.T, basis.between, strict=True):
                counted = rows.one_body(np.outer(orbital, orbital), state)
                image += columns.one_body(weights, counted.T).T
    return image
