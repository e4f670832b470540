"""Times `greens_function` beside Lanczos's method on PySCF's H psi, and checks a closed form.

    python -m benchmarks.spectra 12 [--steps 100] [--molecule] [--ranks 4] [--no-peer]

The system is a Hubbard chain with so many sites, or a hydrogen cluster. Both compute G of one
orbital from the same ground state, in turn. The goal is to be five times as fast. Without the peer
the electrons are free, and an element of G is compared with the inverse of z - h.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np

import qshard
from benchmarks.workloads.molecules import hydrogen_cluster
from qshard.arrays import Floats
from qshard.formats import write_fcidump

_ROUNDS, _LAYERS, _REPULSION, _Z = 2, 3, 4.0, 0.5 + 2j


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
        options = {"steps": given.steps, "ranks": given.ranks, "cluster": cluster}
        if given.no_peer:
            return _check_closed_form(sites, options)
        (dump := Path(folder, "FCIDUMP")).write_text(
            write_fcidump(qshard.hubbard(sites, u=_REPULSION))
        )
        if given.molecule:
            hydrogen_cluster(sites).save(dump)
        state = qshard.exact(
            dump, run=(run := Path(folder, "ground")), tolerance=1e-3, cluster=cluster
        )[0]
        vector = qshard.ci_matrix(run=run, cluster=cluster)
        for _ in range(_ROUNDS):
            began = time.perf_counter()
            found = qshard.greens_function(state, [orbital], **options).at(_Z)[0, 0]
            row, began = {"qshard_s": time.perf_counter() - began}, time.perf_counter()
            error = abs(found - _by_pyscf(dump, vector, orbital, given.steps))
            print(
                json.dumps(row | {"pyscf_s": time.perf_counter() - began, "error": error}),
                flush=True,
            )
    return None


def _check_closed_form(sites: int, options: dict[str, Any]) -> None:
    """Layers of Givens rotations make a determinant, and the one-body H whose eigenstate it is."""
    builder, orbitals = qshard.CircuitBuilder(2 * sites), np.eye(sites)
    for qubit in (2 * site + spin for site in range(0, sites - 1, 2) for spin in (0, 1)):
        builder.x(qubit)
    for site in (k for layer in range(_LAYERS) for k in range(layer % 2, sites - 1, 2)):
        cos, sin = np.cos((angle := 1 + np.cos(site)) / 2), np.sin(angle / 2)
        orbitals[site : site + 2] = [[cos, sin], [-sin, cos]] @ orbitals[site : site + 2]
        for spin in 0, 1:
            builder.fermionic_single(angle, 2 * site + spin, 2 * site + 2 + spin)
    one_body = orbitals * (np.arange(sites) % 2 + 0.3 * np.cos(np.arange(sites))) @ orbitals.T
    free = qshard.Molecule.from_integrals(0.0, one_body, np.zeros((sites,) * 4), (sites // 2,) * 2)
    began, middle = time.perf_counter(), sites // 2
    found = qshard.greens_function(builder.build(), [middle], hamiltonian=free, **options)
    error = abs(found.at(_Z)[0, 0] - np.linalg.inv(_Z * np.eye(sites) - one_body)[middle, middle])
    print(json.dumps({"qshard_s": time.perf_counter() - began, "error": error}))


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
