"""format-1 is a stored run. It must always open, so never make it again."""

import hashlib
import shutil
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from qshard.storage.directory import DirectoryLog
from qshard.storage.shard_files import verify_shards
from tests.support.runs import begun_run, commit_step, make_state

STORED = Path(__file__).parent / "format-1"


def test_a_run_stored_in_format_1_goes_on(tmp_path):
    shutil.copytree(STORED, tmp_path / "run")
    run = begun_run(DirectoryLog(tmp_path / "run"))
    assert run.verify() == verify_shards(tmp_path / "run/shards", run.saved.state) == []
    assert run.manifest.optimizer.point.tolist() == (run.manifest.params + 1).tolist()
    commit_step(run)
    assert [record.energy for record in run.history()] == [-float(k) for k in range(1, 67)]
    assert [event.message for event in run.events()] == ["kept"]


def test_the_specification_is_enough_to_read_a_run(tmp_path):
    """Follows docs/formats.md, with none of qshard's readers."""
    run = begun_run(DirectoryLog(tmp_path))
    written = commit_step(
        run, state=make_state(folder=tmp_path / "shards", attempt=run.new_attempt())
    )

    path = max((tmp_path / "log").glob("?" * 12))
    data = path.read_bytes()
    assert data[:8] == b"qshard\x00\x01"
    assert data[8:40] == hashlib.sha256(data[:8] + b"%d\n" % int(path.name) + data[40:]).digest()
    entry = msgspec.msgpack.decode(data[40:])["value"]
    dtype, shape, values = entry["manifest"]["params"]
    assert np.frombuffer(values, dtype).reshape(shape).tolist() == written.params.tolist()
    assert entry["steps"]["recent"][0][:2] == [1, -1.0]
    state = entry["saved"]["state"]
    files = sorted((tmp_path / "shards" / state["attempt"]).iterdir())
    assert [file.name for file in files] == [f"{shard:06d}.shard" for shard in range(4)]
    assert b"".join(xxhash.xxh3_128_digest(f.read_bytes()) for f in files) == state["file_hashes"]
    assert np.concatenate([np.fromfile(f, "<f8") for f in files]).tolist() == list(range(256))
