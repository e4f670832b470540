"""A small run of each kind that reads another run's state, and how it then goes on."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

import qshard
from qshard.cluster.protocol.calls import RunRef
from qshard.storage.backends import shared_shards
from qshard.storage.places import DiskPlace
from qshard.wire.cluster_file import read_cluster_file

WEAK, STRONG = qshard.hubbard(4, u=1.0), qshard.hubbard(4, u=8.0)
ONE = {"ranks": 1, "threads": 1}
_DOUBLE = qshard.PauliSum.from_terms([(0.25, ""), (-0.25, "Z0"), (-0.25, "Z1"), (0.25, "Z0 Z1")])


def gates():
    builder = qshard.CircuitBuilder(8)
    return builder.fermionic_double(builder.parameter(), 2, 3, 4, 5).build()


def search(run, cluster, chain=WEAK, **options):
    return qshard.exact(chain, run=run, vectors=4, cluster=cluster, **ONE | options)


def fit(run, start, cluster, steps=2):
    """Train from a stored state. Only its files then give this run's state."""
    return qshard.train(
        gates(), STRONG, [0.1], start=start, run=run, steps=steps, cluster=cluster, **ONE
    )


def _program(run, target, cluster, points=1):
    circuit = qshard.build_ansatz("kupccgsd", STRONG).circuit
    loss = qshard.Loss(STRONG, fidelities=[(2.0, target)])
    with qshard.open_run(circuit, loss, run=run, cluster=cluster, **ONE) as objective:
        for point in range(points):
            objective.value_and_gradient(np.full(len(circuit.parameters), 0.1 * point))


def _evolve(run, start, cluster):
    qshard.evolve(start, STRONG, [0.25, 0.5], run=run, save_state="never", cluster=cluster, **ONE)


def _spectrum(run, state, cluster):
    qshard.spectrum(state, _DOUBLE, hamiltonian=STRONG, run=run, steps=2, cluster=cluster, **ONE)


def _simulate(run, start, cluster):
    qshard.simulate(gates(), [0.3], start=start, run=run, cluster=cluster, **ONE)


def lose_vectors(run, cluster):
    """Remove the files of a run's own vectors, from every place that has them."""
    places = [DiskPlace(Path(run, "shards"))]
    if cluster.cluster_file:
        file = read_cluster_file(Path(cluster.cluster_file))
        disks = [DiskPlace(each) for each in Path(file.data_folder).glob(f"*/shards/{run}")]
        places = [shared_shards(file, run)] if file.shares_shards else disks
    for saved in cluster.client.look_up(str(run))[1].vectors.values():
        for place in places:
            (place / saved.state.attempt).remove()


def _repair(run, _, cluster):
    lose_vectors(run, cluster)
    assert qshard.verify(run, repair=True, cluster=cluster).repaired


def _resumed(**options):
    return lambda run, _, cluster: qshard.resume(run, cluster=cluster, **options)


class Reader(NamedTuple):
    """Each takes the run, its source and a connection. To go on, ranks must load that state."""

    begin: Callable
    go_on: Callable


READERS = {
    "train": Reader(fit, _resumed(steps=4)),
    "client": Reader(_program, lambda *where: _program(*where, points=3)),
    "evolve": Reader(_evolve, _resumed(save_state="final")),
    "spectrum": Reader(_spectrum, _resumed(steps=6)),
    "simulate": Reader(_simulate, _repair),
}
"""By kind."""
READ_NOTHING = {"exact", "adapt"}


def bits_of(run, cluster):
    """Return a run's steps and answers, and the digests of the vectors that it has saved."""
    client = cluster.client
    snapshot = client.snapshot(RunRef(str(run)))
    answers = [[each.value, *each.numbers.tolist()] for each in client.answers(snapshot)]
    digests = {name: f"{each.state.digest:x}" for name, each in snapshot.entry.vectors.items()}
    return repr([[each.energy for each in snapshot.entry.steps.recent], answers, digests])
