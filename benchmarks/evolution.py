"""Times `evolve` beside ffsim with SciPy's `expm_multiply`, and checks a closed form.

    python -m benchmarks.evolution 12 [--time 1] [--molecule] [--ranks 4] [--no-peer]

A Neel state of a Hubbard chain with so many sites is evolved, or Hartree and Fock's state of a
hydrogen cluster. The goal is to be five times as fast. They are timed in turn. Without the peer
the chain has no repulsion, and the overlap is compared with its two determinants.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import numpy as np
from scipy.linalg import expm
from scipy.sparse.linalg import expm_multiply

import qshard
from benchmarks.workloads.molecules import hydrogen_cluster
from qshard.formats import write_fcidump

_ROUNDS, _REPULSION = 2, 4.0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sites", type=int)
    parser.add_argument("--time", type=float, default=1.0)
    parser.add_argument("--molecule", action="store_true")
    parser.add_argument("--ranks", type=int, default=1)
    parser.add_argument("--no-peer", action="store_true")
    given = parser.parse_args()
    sites, builder = given.sites, qshard.CircuitBuilder(2 * given.sites)
    filled = [range(sites // 2)] * 2 if given.molecule else [range(k, sites, 2) for k in (0, 1)]
    for spin, orbitals in enumerate(filled):
        for orbital in orbitals:
            builder.x(2 * orbital + spin)
    with tempfile.TemporaryDirectory() as folder, qshard.Connection() as cluster:
        chain = qshard.hubbard(sites, u=0.0 if given.no_peer else _REPULSION)
        (dump := Path(folder, "FCIDUMP")).write_text(write_fcidump(chain))
        if given.molecule:
            hydrogen_cluster(sites).save(dump)
        for _ in range(_ROUNDS):
            began = time.perf_counter()
            found = qshard.evolve(
                builder.build(), dump, [given.time], ranks=given.ranks, cluster=cluster
            )
            row = {"qshard_s": time.perf_counter() - began}
            if given.no_peer:
                turn = expm(1j * given.time * (np.eye(sites, k=1) + np.eye(sites, k=-1)))
                wanted = np.prod([np.linalg.det(turn[np.ix_(own, own)]) for own in filled])
            else:
                began = time.perf_counter()
                wanted = _by_ffsim(dump if given.molecule else None, sites, filled, given.time)
                row["ffsim_s"] = time.perf_counter() - began
            print(json.dumps(row | {"error": abs(found.overlaps[0] - wanted)}), flush=True)


def _by_ffsim(dump: Path | None, sites: int, filled: list[range], until: float) -> complex:
    import ffsim

    if dump:
        hamiltonian = ffsim.MolecularData.from_fcidump(dump).hamiltonian
    else:
        hubbard = ffsim.fermi_hubbard_1d(sites, tunneling=1.0, interaction=_REPULSION)
        hamiltonian = ffsim.DiagonalCoulombHamiltonian.from_fermion_operator(hubbard)
    space = {"norb": sites, "nelec": tuple(map(len, filled))}
    start = ffsim.slater_determinant(sites, tuple(map(list, filled)))
    operator, trace = ffsim.linear_operator(hamiltonian, **space), ffsim.trace(hamiltonian, **space)
    state = expm_multiply(-1j * until * operator, start, traceA=-1j * until * trace)
    return complex(np.vdot(start, state))


if __name__ == "__main__":
    main()
