"""Made-up runs for tests of storage. Every value of step k follows from k."""

import errno
import os
from base64 import b64decode
from itertools import pairwise
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState, block_of
from qshard.procedures.procedure import JointAnswer
from qshard.procedures.training import Training
from qshard.rank.requests import Outcome
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership, even_bounds
from qshard.storage.directory import DirectoryLog
from qshard.storage.envelope import wrap
from qshard.storage.history import StepRecord
from qshard.storage.manifest import PSI, RunSpec
from qshard.storage.names import RunName
from qshard.storage.run import Run
from qshard.storage.shard_files import write_shards
from qshard.storage.state import ShardRecord, StoredState
from qshard.storage.store.bucket_ledger import BucketLog
from qshard.storage.view import RunView


def create_run(
    log, problem=b"problem", plan=b"plan", parameters=5, grows=False, kind="", **settings
):
    spec = RunSpec(
        kind=kind,
        problem=codec.content_hash(problem),
        plan=codec.content_hash(plan),
        arithmetic=1,
        initial_params=np.zeros(parameters),
        optimizer=OptimizerSettings(**settings),
        grows=grows,
    )
    return Run.create(log, spec, problem, plan, RunName(log).read().vacancy)


def delete_run(log):
    name = RunName(log)
    name.deleter(name.identity())()
    name.tidy()


def own_folder(run):
    """Where a run that is a folder has its `log` and `objects`."""
    return Path(RunView(DirectoryLog(Path(run))).log.locate(0)).parents[1]


def begun_run(log, **options):
    run = create_run(log, **options)
    run.begin_epoch()
    return run


def even_ownership(qubits, global_bits, ranks):
    return Ownership(qubits - global_bits, even_bounds(1 << global_bits, ranks))


def shard_records(qubits, global_bits, ranks):
    """One list for each rank."""
    bounds, bits = even_bounds(1 << global_bits, ranks), qubits - global_bits
    return [
        [
            ShardRecord(s, rank, s << bits, (s + 1) << bits, -s, prefix=s)
            for s in range(*bounds[rank : rank + 2])
        ]
        for rank in range(ranks)
    ]


def make_state(qubits=8, global_bits=2, ranks=3, *, folder=None, attempt=None, vector=None):
    records = []
    for own in shard_records(qubits, global_bits, ranks):
        if attempt:
            values = np.arange(2.0**qubits) if vector is None else vector
            own = write_shards(folder, attempt, own, values[own[0].start : own[-1].stop])
        records += own
    shape, ownership = Shape(qubits, True, global_bits), even_ownership(qubits, global_bits, ranks)
    return StoredState.from_records(shape, tuple(range(qubits)), ownership, records)


def commit_step(run, energy=None, accepted=True, state=None, growth=None, **options):
    step = run.step + 1
    params = np.random.default_rng(step).normal(size=len(run.spec.initial_params))
    energy = -float(step) if energy is None else energy
    optimizer = OptimizerState(params + 1, np.stack([params / 3, params / 7]), (float(step),))
    blocks = [block_of(optimizer, *bounds) for bounds in pairwise(even_bounds(len(params), 3))]
    answer = JointAnswer(
        Outcome(energy=energy, accepted=accepted), {PSI: state or make_state()}, blocks
    )
    advance = Training(run.entry, step + 1).commit_of(params, answer).advance
    record = StepRecord(step, energy, 1.0, 0.1, 0, 3, 100, {"forward": 0.1}, accepted)
    run.commit(replace(advance, growth=growth), record, **options)
    return advance.manifest


def fill_disk():
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def flip_a_bit(log, item):
    """In every copy."""
    if isinstance(log, DirectoryLog):
        path = Path(log.locate(item))
        for each in path, *path.parent.glob(f"{path.name}.copy"):
            each.write_bytes(_flipped(each.read_bytes()))
    elif isinstance(log, BucketLog):
        _flip_in_bucket(log, item)
    else:
        key = log.locate(item).encode()
        stored = log._client.call("kv/range", {"key": key})["kvs"][0]["value"]
        log._client.call("kv/put", {"key": key, "value": _flipped(b64decode(stored))})


def _flip_in_bucket(log, item):
    """An entry is damaged before its head was wrapped, so that the other entries stay."""
    bucket, head = log._bucket, log._head
    if isinstance(item, str):
        for key in filter(bucket.get, log._keys_of(item)):
            bucket.put(key, _flipped(bucket.get(key).data))
        return
    entries = log.entries()
    for key in head._key, head._copy_key:
        bucket.put(key, wrap(key, codec.encode(entries | {item: _flipped(entries[item])})))


def _flipped(data):
    return data[:-1] + bytes([data[-1] ^ 1])
