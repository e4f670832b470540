"""Times `greens_function` beside Lanczos's method on PySCF's H psi, and checks a closed form.

    python -m benchmarks.spectra 12 [--steps 100] [--molecule] [--ranks 4] [--no-peer]

The system is a Hubbard chain with so many sites, or a hydrogen cluster. Both compute G of one
orbital from the same ground state, in turn. The goal is to be five times as fast. Without the peer
the chain has no repulsion, and an element of G is compared with the inverse of z - h.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np

import qshard
from benchmarks.workloads.molecules import hydrogen_cluster
from qshard.arrays import Floats
from qshard.formats import write_fcidump

_ROUNDS, _REPULSION, _Z = 2, 4.0, 0.5 + 2j


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sites", type=int)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--molecule", action="store_true")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--no-peer", action="store_true")
    given = parser.parse_args()
    sites, orbital = given.sites, given.sites // 2
    with tempfile.TemporaryDirectory() as folder, qshard.Connection() as cluster:
        chain = qshard.hubbard(sites, u=0.0 if given.no_peer else _REPULSION)
        (dump := Path(folder, "FCIDUMP")).write_text(write_fcidump(chain))
        if given.molecule:
            hydrogen_cluster(sites).save(dump)
        run, ranks = Path(folder, "ground"), given.ranks
        tolerance = 1e-11 if given.no_peer else 1e-3
        state = qshard.exact(dump, run=run, tolerance=tolerance, ranks=ranks, cluster=cluster)[0]
        for _ in range(1 if given.no_peer else _ROUNDS):
            began = time.perf_counter()
            found = qshard.greens_function(
                state, [orbital], steps=given.steps, ranks=ranks, cluster=cluster
            )
            row = {"qshard_s": time.perf_counter() - began}
            if given.no_peer:
                resolvent = np.linalg.inv(
                    _Z * np.eye(sites) + np.eye(sites, k=1) + np.eye(sites, k=-1)
                )
                wanted = resolvent[orbital, orbital]
            else:
                vector, began = qshard.ci_matrix(run=run, cluster=cluster), time.perf_counter()
                wanted = _by_pyscf(dump, vector, orbital, given.steps)
                row["pyscf_s"] = time.perf_counter() - began
            print(json.dumps(row | {"error": abs(found.at(_Z)[0, 0] - wanted)}), flush=True)


def _by_pyscf(dump: Path, state: Floats, orbital: int, steps: int) -> complex:
    from pyscf.fci import addons, direct_spin1
    from pyscf.tools import fcidump

    read = fcidump.read(str(dump), verbose=False)
    size, down = read["NORB"], read["NELEC"] // 2
    electrons, found = (read["NELEC"] - down, down), 0j
    energy = direct_spin1.energy(read["H1"], read["H2"], state, size, electrons)
    for sign, ladder in (1, addons.cre_a), (-1, addons.des_a):
        sector = size, (electrons[0] + sign, down)
        absorbed = direct_spin1.absorb_h1e(read["H1"], read["H2"], *sector, 0.5)
        image = ladder(state, size, electrons, orbital)
        length = np.linalg.norm(image)
        last, now, beta, rows, tail = 0.0, image / length, 0.0, [], 0j
        for _ in range(steps):
            new = direct_spin1.contract_2e(absorbed, now, *sector) - beta * last
            new -= (alpha := np.vdot(now, new)) * now
            rows.append((alpha, beta := float(np.linalg.norm(new))))
            last, now = now, new / beta
        for alpha, beta in reversed(rows):
            tail = 1 / (_Z - sign * (alpha - energy) - beta**2 * tail)
        found += complex(length**2 * tail)
    return found


if __name__ == "__main__":
    main()
