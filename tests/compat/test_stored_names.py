"""Neither a renamed nor an added field may change what a stored run means."""

import msgspec
import pytest

import qshard
from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.arithmetic.retired import has_retired_passes
from qshard.model.problem import Problem
from qshard.storage.manifest import RunEntry, progress_of
from tests.compat import runs

each_run = pytest.mark.parametrize("run", runs.stored_runs().values(), ids=lambda run: run.name)


def assert_holds(today, stored, path):
    """`today` may have further keys in its maps, and further items at the end of its rows."""
    if isinstance(stored, dict):
        for key, value in stored.items():
            assert key in today, f"{path}.{key} is no longer read"
            assert_holds(today[key], value, f"{path}.{key}")
    elif isinstance(stored, list):
        assert len(today) >= len(stored), path
        for index, value in enumerate(stored):
            assert_holds(today[index], value, f"{path}[{index}]")
    else:
        assert today == stored, path


def with_a_new_field(value):
    later = msgspec.defstruct("Later", [("added", int, 0)], bases=(type(value),))
    return later(*msgspec.structs.astuple(value))


@each_run
def test_every_stored_field_is_read(run):
    stored = {
        Problem: runs.stored_object(run, "problem"),
        Plan: runs.stored_object(run, "plan"),
        RunEntry: runs.newest_entry(run),
    }
    if run.name in runs.RETIRED:
        assert has_retired_passes(codec.encode(stored.pop(Plan)))
    for kind, plain in stored.items():
        decoded = codec.decode(codec.encode(plain), kind)
        assert_holds(msgspec.msgpack.decode(codec.encode(decoded)), plain, kind.__name__)


def stored_entry(name):
    return codec.decode(codec.encode(runs.newest_entry(runs.stored_runs()[name])), RunEntry)


def test_runs_of_earlier_formats_get_their_kinds_and_milestones():
    for name, run in runs.stored_runs(1, 2, 3, 4).items():
        kind = "adapt" if runs.stored_object(run, "problem").get("adaptation") else "train"
        assert stored_entry(name).spec.kind == ("simulate" if name in runs.SIMULATIONS else kind)
    for key in map(runs.simulation_key, range(1, 5)):
        interrupted, finished = stored_entry(f"{key}-interrupted"), stored_entry(f"{key}-finished")
        assert (
            (0, interrupted.saved.passes_done) == progress_of(interrupted) < progress_of(finished)
        )


def test_a_run_whose_problem_lacks_later_fields_is_still_the_same_run(tmp_path):
    """Stores the problem as a release would that knew only the first four fields of a gate."""
    builder = qshard.CircuitBuilder(2)
    circuit = builder.ry(builder.parameter(), 0).build()
    hamiltonian = qshard.PauliSum.from_terms([(1.0, "Z0")])
    qshard.train(circuit, hamiltonian, [1.0], run=tmp_path, steps=1)
    problem, entry = runs.stored_object(tmp_path, "problem"), runs.newest_entry(tmp_path)
    del problem["circuit"]["gates"][0][4:]
    name = codec.content_hash(codec.encode(problem))
    assert name != entry["spec"]["problem"]
    entry["spec"]["problem"] = name
    runs.write_body(runs.own_folder(tmp_path) / "objects" / name, name, problem)
    newest = max((runs.own_folder(tmp_path) / "log").glob("?" * 12))
    newest.with_suffix(".copy").unlink()
    runs.write_body(newest, int(newest.name), {"writer": "", "value": entry})

    assert qshard.train(circuit, hamiltonian, [1.0], run=tmp_path, steps=2).step == 2
    with pytest.raises(qshard.InputError, match="the circuit or the Hamiltonian differs"):
        qshard.train(builder.x(1).build(), hamiltonian, [1.0], run=tmp_path, steps=3)


def test_a_new_setting_changes_a_hash_only_if_it_is_used():
    settings = qshard.AnsatzSettings()
    count, later = len(msgspec.structs.fields(settings)), with_a_new_field(settings)
    assert codec.encode(codec.fields_to_hash(later, count)) == codec.encode(settings)
    assert codec.fields_to_hash(msgspec.structs.replace(later, added=1), count)["added"] == 1
