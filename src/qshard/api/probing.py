"""Measures a standing cluster's cores and network, and keeps the result for `plan`."""

import logging
import time
from pathlib import Path
from statistics import median

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import Connection
from qshard.cluster.protocol.options import Options
from qshard.compiler.planner import make_plan
from qshard.errors import InputError, RefusedError
from qshard.forecast.hardware import Hardware
from qshard.forecast.measured import RankProbe, Speeds, few_peers_slowdown
from qshard.forecast.speed_problem import layers, speed_problem
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.paths import FilePath, local_path
from qshard.rank.queries import Values
from qshard.rank.requests import Probe

_DOUBLES_A_CORE = 1 << 23
"""At most. A core's share of the vectors is then far larger than its cache."""
_BYTES_A_DOUBLE = 64
"""Of a machine's memory: two vectors, up to twice as long on some ranks, and as much to spare."""
_FEWEST_QUBITS, _MOST_QUBITS = 12, 28
_LONGEST_S = 3600
_FIRST_QUICK_OPENSSL = 3, 1
"""It encrypts with the vector instructions of newer processors."""

log = logging.getLogger(__name__)


class SiteProbe(Struct, frozen=True):
    """What `probe` measured. One slow machine holds all up, so `hardware` describes the slowest."""

    machines: int
    hardware: Hardware
    """With one machine, the network's figures are not measured, and keep their defaults."""
    unix_time: float
    median_core_speed: float


def probe(cluster: FilePath, *, seconds: float = 40) -> SiteProbe:
    """Time training steps and remaps on every slot for about `seconds`, in turn with other jobs.

    Nodes that are drained or set aside are left out.
    The result is written beside the cluster file, where `plan` finds it.
    """
    if not 0 < seconds <= _LONGEST_S:
        raise InputError(f"--seconds must be above 0 and at most {_LONGEST_S}, not {seconds}")
    with Connection(cluster) as connection:
        nodes = connection.client.cluster_status(settled=True).nodes
        nodes = tuple(
            node
            for node in nodes
            if node.slots and not (node.drained or node.leaving or node.set_aside)
        )
        if not nodes:
            raise RefusedError("refused: no node of the cluster has a usable slot to probe")
        ranks, together = sum(node.slots for node in nodes), max(node.slots for node in nodes)
        cores = min(node.cores / node.slots for node in nodes)
        memory_bytes = min(node.memory_bytes for node in nodes)
        doubles = min(int(cores * _DOUBLES_A_CORE), memory_bytes // together // _BYTES_A_DOUBLE)
        qubits = min(max(_FEWEST_QUBITS, (doubles.bit_length() - 1) // 2 * 2), _MOST_QUBITS)
        # The job's own problem is never run. It gives each rank vectors of that size.
        wide = Problem(
            layers(qubits + (ranks - 1).bit_length(), 1), PauliSum.from_terms([(1, "Z0")])
        )
        session = connection.session(wide, Options(ranks=ranks, min_ranks=ranks, storage="full"))
        request = Probe(codec.encode(make_plan(speed_problem(qubits), 1)), seconds)
        (answer,) = session.request(request).outcome.answers
    assert isinstance(answer, Values)
    rows = [RankProbe(*row) for row in answer.values.tolist()]
    hardware = Hardware(
        cores_per_rank=max(1, int(cores)),
        ranks_per_machine=together,
        memory_bytes=memory_bytes,
        cores_per_machine=min(node.cores for node in nodes),
    )
    _name_old_openssl(rows)
    speeds = [row.core_speed / hardware.cores_for_each(together) for row in rows]
    if measured := Speeds.of(rows, min(speeds), max):
        hardware = measured.applied_to(hardware)
        hardware = replace(hardware, few_peers_slowdown=few_peers_slowdown(rows, measured))
    hardware = replace(hardware, core_speed=min(speeds))
    found = SiteProbe(len(nodes), hardware, time.time(), median(speeds))
    probe_file(cluster).write_bytes(msgspec.json.format(msgspec.json.encode(found)) + b"\n")
    return found


def _name_old_openssl(rows: list[RankProbe]) -> None:
    releases = {row.machine: (row.openssl_major, row.openssl_minor) for row in rows}
    if old := [each for each in releases.values() if (0, 0) < each < _FIRST_QUICK_OPENSSL]:
        log.warning(
            "%d of %d machines encrypt with OpenSSL %d.%d or older. On recent processors, a Python "
            "with a newer one sends up to 1.8 times as much for each core",
            len(old),
            len(releases),
            *max(old),
        )


def probe_file(cluster: FilePath) -> Path:
    return Path(local_path(cluster)).with_suffix(".probe.json")


def read_probe(cluster: FilePath) -> SiteProbe:
    path, remedy = probe_file(cluster), f"Measure the cluster with: qshard cluster probe {cluster}"
    try:
        return msgspec.json.decode(path.read_bytes(), type=SiteProbe)
    except FileNotFoundError:
        raise InputError(f"there is no {path}. {remedy}") from None
    except (msgspec.DecodeError, InputError) as error:
        raise InputError(f"{path} cannot be read: {error}. {remedy}") from None
