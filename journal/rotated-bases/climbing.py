"""The hill climb for short chains within a spin, which lost to random seeds.

    python journal/rotated-bases/climbing.py 17,02222 19,2,22,22,22,22 [--trials 600]

Arguments are as for `benchmarks.own_bases`.
"""

import argparse
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.rotated import SpinBlock
from qshard.bases.own import piece_masks, random_block
from qshard.bases.within import solver_for

_JUDGED_ROUNDS = 50
"""By then the weights have grown long in each direction that the bases nearly miss."""
_DRAWN_SHARE = 0.1


def random_two_body(size: int, rng: np.random.Generator) -> np.ndarray:
    integrals = rng.normal(size=[size] * 4)
    for axes in (2, 1, 0, 3), (0, 3, 2, 1), (1, 0, 3, 2):
        integrals = integrals + integrals.transpose(axes)
    return integrals - integrals.swapaxes(2, 3)


def with_two_orbitals_swapped(
    blocks: Sequence[SpinBlock], rng: np.random.Generator
) -> list[SpinBlock]:
    """Change two pairs of one layer, or which orbital it leaves out."""
    layers = [(block, layer) for block in blocks for basis in block.bases for layer in basis.layers]
    owner, old = layers[rng.integers(len(layers))]
    members = np.flatnonzero((owner.orbitals >> np.arange(32)) & 1)
    a, b = rng.choice(members, 2, replace=False)
    new = np.sort(np.where(old == a, b, np.where(old == b, a, old)))
    bases = tuple(
        replace(basis, layers=tuple(new if layer is old else layer for layer in basis.layers))
        for basis in owner.bases
    )
    return [replace(block, bases=bases) if block is owner else block for block in blocks]


def search(size: int, depths: Sequence[str], trials: int) -> list[SpinBlock]:
    """Climb from the best of some random chains."""
    rng, random = np.random.default_rng(size), np.random.PCG64(size)
    wanted, masks = random_two_body(size, rng), piece_masks(size)
    masks = masks if len(depths) > 1 else [(1 << size) - 1]

    def length(blocks: Sequence[SpinBlock]) -> float:
        return float(np.linalg.norm(solver_for(blocks, size).solve(wanted, _JUDGED_ROUNDS)[0]))

    def drawn() -> list[SpinBlock]:
        pieces = zip(masks, depths, strict=True)
        return [random_block(mask, list(map(int, digits)), random) for mask, digits in pieces]

    best, shortest = drawn(), np.inf
    for trial in range(trials):
        blocks = drawn() if trial < _DRAWN_SHARE * trials else with_two_orbitals_swapped(best, rng)
        if (found := length(blocks)) < shortest:
            best, shortest = blocks, found
    return best


def spelled(block: SpinBlock) -> str:
    return ",".join(
        " ".join("".join(np.base_repr(p, 36) for p in layer.flat) for layer in basis.layers)
        for basis in block.bases
    ).lower()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("shapes", nargs="+")
    parser.add_argument("--trials", type=int, default=600)
    options = parser.parse_args()
    for shape in options.shapes:
        size, *depths = shape.split(",")
        blocks = search(int(size), depths, options.trials)
        solver = solver_for(blocks, int(size))
        wanted = random_two_body(int(size), np.random.default_rng(0))
        missed = np.linalg.norm(solver.solve(wanted)[1]) / np.linalg.norm(wanted)
        print(shape, solver.rounds, f"{missed:.0e}", tuple(map(spelled, blocks)), flush=True)


if __name__ == "__main__":
    main()
