"""The cost of a sector's remaps and shuffles on this machine, in trips through memory.

    python -m benchmarks.remap_sector --orbitals 15 --ranks 16 --global-bits 3 3

The sector is half filled. A trip is as in `remap_local.py`.
"""

import argparse
from functools import partial

import numpy as np

from benchmarks.remap_local import report_trips, run_ranks
from qshard.exchange.column_shuffle import shuffle_columns
from qshard.exchange.mesh import Mesh
from qshard.kernels.team import Team, allocate
from qshard.placement.dealing import deal
from qshard.placement.moves import Shuffle
from qshard.state.layout import Shape
from qshard.state.sector import Sector


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--orbitals", type=int, default=15)
    parser.add_argument("--global-bits", type=int, nargs=2, default=[3, 3], help="rows, columns")
    run_ranks(parser, measure)


def measure(mesh: Mesh, options: argparse.Namespace) -> None:
    orbitals, (global_rows, global_columns) = options.orbitals, options.global_bits
    side = (1 << orbitals) - 1
    sector = Sector(side << orbitals, side, ((orbitals // 2, orbitals // 2),))
    shape = Shape(2 * orbitals, True, global_rows + global_columns, sector, global_rows)
    ownership, team = deal(shape, mesh.ranks, by_size=True), Team(options.threads)
    doubles, bits, columns = ownership.doubles_of(mesh.rank), shape.shard_bits, shape.sides[0]
    vector = allocate(doubles) if options.private else mesh.allocate(ownership, 1, team)[0]
    rng = np.random.default_rng(mesh.rank)
    vector[:] = rng.random(doubles) * (rng.random(doubles) < options.density)

    def swaps(lowest: int, first_global: int, count: int) -> list[tuple[int, int]]:
        return [(lowest + bit, bits + first_global + bit) for bit in range(count)]

    top = columns.local_bits - global_columns
    rows = swaps(columns.local_bits, global_columns, global_rows)
    cases = {"lowest rows": rows, "rows and top columns": rows + swaps(top, 0, global_columns)}
    for lowest in sorted({0, 3, 5, 7, top}):
        cases[f"columns from bit {lowest}"] = swaps(lowest, 0, global_columns)
    moves = {
        f"remap {name}": partial(mesh.remap, [vector], chosen, ownership, team)
        for name, chosen in cases.items()
        if chosen
    }
    before = tuple(range(shape.axes))
    after = *before[: columns.local_bits][::-1], *before[columns.local_bits :]
    moves["shuffle"] = partial(
        shuffle_columns, [vector], Shuffle(before, after, 1), ownership, mesh.rank, team
    )
    sends, receives = (
        dict(enumerate(np.split(half[: len(half) - len(half) % mesh.ranks], mesh.ranks)))
        for half in np.split(allocate(2 * (ownership.most_doubles // 4)), 2)
    )
    for buffer in sends.values():
        buffer[:] = rng.random(len(buffer))

    def exchange_a_vector() -> None:
        for _ in range(4):
            mesh.exchange_buffers(team, sends, receives)

    report_trips(mesh, team, vector, moves | {"a vector through buffers": exchange_a_vector})


if __name__ == "__main__":
    main()
