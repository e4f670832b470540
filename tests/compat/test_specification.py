"""docs/internals/formats.md is enough to read a run, and to compute with its plan."""

import hashlib
import json
import re
import struct
import zlib
from pathlib import Path

import numpy as np
import pytest
import xxhash

import qshard
from qshard.model import reference
from tests.compat import clusters, runs, specification
from tests.compat.specification import Interpreter, array
from tests.compiler.sector.test_subgroups import excitations
from tests.support.sectors import conserving_circuit, spin_qubits

SMALL_TRAININGS = [
    *(name for name in runs.stored_runs(1) if name not in ("fixed-lanes", *runs.SIMULATIONS)),
    "strict-full",
]


@pytest.fixture(params=["python", "strict-full", "written today"])
def run_with_amplitudes(request, tmp_path):
    if request.param != "written today":
        return runs.stored_runs()[request.param]
    runs.train_in_python(tmp_path, steps=2)
    return tmp_path


def stored_doubles(run):
    state = runs.newest_entry(run)["saved"]["state"]
    files = sorted((run / "shards" / state["attempt"]).iterdir())
    assert [file.name for file in files] == [f"{shard:06d}.shard" for shard in range(len(files))]
    assert b"".join(xxhash.xxh3_128_digest(f.read_bytes()) for f in files) == state["file_hashes"]
    if "sector" in state["ownership"]:
        doubles = specification.sector_doubles(files, state)
    else:
        doubles = specification.logical_doubles(files, state["layout"])
    assert specification.digest(doubles) == int(np.frombuffer(state["digests"], "<u8").sum())
    return doubles


def keys_and_tags(value):
    if isinstance(value, dict):
        yield from value
        yield from [value["type"]] if "type" in value else []
        value = [item for key, item in value.items() if key != "notes"]
    if isinstance(value, list):
        for item in value:
            yield from keys_and_tags(item)


def test_entries_and_objects_have_their_envelopes(run_with_amplitudes):
    version = {"python": 1, "strict-full": 4}.get(run_with_amplitudes.name, 8)
    for path in *run_with_amplitudes.rglob("log/*"), *run_with_amplitudes.rglob("objects/*"):
        data, is_entry = path.read_bytes(), path.parent.name == "log"
        name = int(path.stem) if is_entry else path.name.removesuffix(".copy")
        assert data[:8] == b"qshard\x00" + bytes([version])
        assert data[8:40] == hashlib.sha256(data[:8] + f"{name}\n".encode() + data[40:]).digest()
        assert is_entry or name == hashlib.sha256(data[40:]).hexdigest()
    entry = runs.newest_entry(run_with_amplitudes)
    assert entry["steps"]["recent"][-1][:2] == [2, entry["manifest"]["energy"]]


def test_shard_files_hold_what_the_forward_phase_computes(run_with_amplitudes):
    params = array(runs.newest_entry(run_with_amplitudes)["saved"]["params"])
    plan = Interpreter(runs.stored_object(run_with_amplitudes, "plan"), params)
    psi = plan.sweep("forward", plan.basis_state("forward"))
    np.testing.assert_allclose(stored_doubles(run_with_amplitudes), psi, rtol=0, atol=1e-13)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("total_only", [True, False])
def test_numpy_alone_reads_a_sector_s_shard_files(tmp_path, real, total_only):
    rng = np.random.default_rng([real, total_only])
    groups, ones = ([list(range(12))], [5]) if total_only else (spin_qubits(6), [2, 3])
    circuit = conserving_circuit(rng, groups, ones, 60, parameters=3, real=real)
    hamiltonian = qshard.PauliSum.from_terms([(1.0, "Z0")])
    options = {"ranks": 3, "threads": 1, "storage": "sector"}
    qshard.train(circuit, hamiltonian, rng.normal(size=3), run=tmp_path, steps=1, **options)
    saved = runs.newest_entry(tmp_path)["saved"]
    parts = stored_doubles(tmp_path).reshape(-1, 1 << 12)
    found = np.exp(1j * saved["state"]["phase"]) * ([1, 1j][: len(parts)] @ parts)
    np.testing.assert_allclose(
        found, reference.state(circuit, array(saved["params"])), rtol=0, atol=1e-12
    )
    assert len(saved["state"]["ownership"]["sector"]["prefixes"]) >= 3
    page = (Path(__file__).parents[2] / "docs/internals/formats.md").read_text()
    assert set(keys_and_tags(saved)) <= set(re.findall(r"[`.](\w+)`", page))


@pytest.mark.parametrize("ranks", [1, 8])
def test_numpy_alone_reads_the_shard_files_of_one_irrep(tmp_path, ranks):
    circuit = excitations((0, 5, 0, 6, 7, 1, 4, 2), [0, 1, 2, 3, 6, 7, 8], count=60)
    hamiltonian, params = qshard.PauliSum.from_terms([(1.0, "Z0")]), np.linspace(-1, 1, 60)
    options = {"ranks": ranks, "threads": 1, "storage": "irrep"}
    qshard.train(circuit, hamiltonian, params, run=tmp_path, steps=1, **options)
    saved = runs.newest_entry(tmp_path)["saved"]
    wanted = reference.state(circuit, array(saved["params"]))
    np.testing.assert_allclose(stored_doubles(tmp_path), wanted, rtol=0, atol=1e-12)
    stored = saved["state"]["ownership"]["sector"]
    assert max(stored["labels"]) >= 4 and stored["irrep"]
    page = (Path(__file__).parents[2] / "docs/internals/formats.md").read_text()
    assert set(keys_and_tags(saved)) | {"segments"} <= set(re.findall(r"[`.](\w+)`", page))


@pytest.mark.parametrize("name", ["drift-sector", "adapt-irrep-start", "tapered-spsa"])
def test_numpy_alone_reads_the_other_states_of_format_4(name):
    assert np.linalg.norm(stored_doubles(runs.stored_runs()[name])) == pytest.approx(1, abs=1e-12)


def test_a_plan_s_drift_tells_its_own_point_from_one_that_got_a_strict_plan():
    drift = runs.stored_object(runs.stored_runs()["drift-sector"], "plan")["drift"]

    def moved(name):
        params = array(runs.newest_entry(runs.stored_runs()[name])["manifest"]["params"])
        return sum(
            rate * max(abs(specification.angle_value(angle, params)) - size, 0)
            for angle, size, rate in drift["terms"]
        )

    assert moved("drift-sector") <= drift["allowance"] < moved("strict-full")


@pytest.mark.parametrize("name", ["simulation-interrupted", "deep-simulation-interrupted"])
def test_an_interrupted_simulation_holds_the_state_between_two_passes(name):
    run = runs.stored_runs()[name]
    saved = runs.newest_entry(run)["saved"]
    plan = Interpreter(runs.stored_object(run, "plan"), array(saved["params"]))
    psi = plan.sweep("forward", plan.basis_state("forward"), saved["passes_done"])
    np.testing.assert_allclose(stored_doubles(run), psi, rtol=0, atol=1e-13)


@pytest.mark.parametrize("name", SMALL_TRAININGS)
def test_a_plan_gives_its_step_s_energy_and_returns_to_the_start(name):
    manifest = runs.newest_entry(runs.stored_runs()[name])["manifest"]
    plan = Interpreter(
        runs.stored_object(runs.stored_runs()[name], "plan"), array(manifest["params"])
    )
    psi = plan.sweep("basis", plan.sweep("forward", plan.basis_state("forward")))
    assert plan.energy(psi) == pytest.approx(manifest["energy"], abs=1e-11)
    if "backward" in plan.phases:
        start = plan.basis_state("backward")
        np.testing.assert_allclose(plan.sweep("backward", psi), start, rtol=0, atol=1e-12)


def test_every_stored_field_and_tag_is_specified():
    page = (Path(__file__).parents[2] / "docs/internals/formats.md").read_text()
    stored = set()
    for run in runs.stored_runs().values():
        objects = [runs.stored_object(run, name) for name in ("problem", "plan")]
        entry = runs.newest_entry(run)
        vectors = [*entry.get("other_vectors", {}).values()]
        stored |= {*keys_and_tags([*objects, entry | {"steps": None, "other_vectors": vectors}])}
    numberless = {re.sub(r" \d+$", " N", each) for each in stored}
    assert numberless - set(re.findall(r"[`.](\w+(?: \w+)?)`", page)) == set()


def test_a_stored_cluster_s_own_files_are_as_specified(tmp_path):
    page = (Path(__file__).parents[2] / "docs/internals/formats.md").read_text()
    for ledger in clusters.LEDGERS:
        clusters.unpack(4, ledger, tmp_path / ledger)
    lease = max(tmp_path.glob("directory/*/ledger/cluster/leader/log/" + "?" * 12))
    stored = {*runs.read_body(lease)["value"]}
    for name in "etcd/data/generation", "etcd/data/seat", "ledger-mark/name":
        texts = [path.read_text() for path in tmp_path.glob(f"*/*/nodes/node0/{name}*")]
        fields = json.loads(texts[0])
        assert texts == [specification.label(fields)] * 2
        stored |= {*fields}
    assert stored <= set(re.findall(r"`(\w+)`", page))

    nodes = tmp_path / "etcd/cluster-data/nodes"
    record = (nodes / "node3/ledger.position").read_bytes()
    term, index, has_identity, identity = struct.unpack("<QQ?16s", record[:-4])
    assert (
        0 < term < index and has_identity and int.from_bytes(record[-4:]) == zlib.crc32(record[:-4])
    )
    assert (
        identity.decode()
        == json.loads((nodes / "node0/etcd/data/generation").read_text())["ledger"]
    )
