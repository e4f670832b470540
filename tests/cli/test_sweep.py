"""Sweeps, from the command line and from Python."""

import csv
import io
from functools import partial

import numpy as np
import pytest
from psutil import Process

import qshard
from qshard.api.sweep_labels import labelled
from tests.support import commands
from tests.support.clusters import StandingCluster, small_problem
from tests.support.commands import SmallProblem, qshard_json

HYDROGEN = "H 0 0 0; H 0 0 {}"


def test_a_curve_is_a_run_for_each_geometry_and_one_table(tmp_path):
    words = "sweep", HYDROGEN, "--run", tmp_path / "h2", "--values"
    rows = qshard_json(*words, "0.5:1.0:0.25")
    assert [row["point"] for row in rows] == ["0.5", "0.75", "1"]
    for row in rows:
        assert row["converged"] and row["energy"] == pytest.approx(row["exact_energy"], abs=1e-8)
        assert qshard.status(row["run"]).params.tolist() == row["params"]
    assert min(rows, key=lambda row: row["energy"])["point"] == "0.75"

    before = qshard.history(rows[0]["run"])[1]
    longer = commands.qshard(*words, "0.5,2", "--format", "csv").stdout
    first, second = csv.DictReader(io.StringIO(longer))
    assert (float(first["energy"]), second["state"]) == (rows[0]["energy"], "done")
    assert qshard.history(rows[0]["run"])[1] == before
    assert "error (mHa)" in commands.qshard(*words, "2").stdout


def test_starts_on_a_cluster_have_the_bits_of_single_runs(tmp_path):
    problem, steps = small_problem()[0], []
    cluster = StandingCluster(tmp_path)
    try:
        cluster.start(0, slots=2)
        rows = qshard.sweep(
            {"h": problem.hamiltonian},
            circuit=problem.circuit,
            starts=5,
            steps=4,
            run="multi",
            ranks=1,
            cluster=cluster.path,
            on_step=lambda point, step: steps.append((point, step.step)),
        )
    finally:
        cluster.close()
    assert [row.run for row in rows] == [f"multi.h.seed{seed}" for seed in range(5)]
    assert sorted(steps) == [(row.point, step) for row in rows for step in (1, 2, 3, 4)]
    start = np.random.default_rng(3).uniform(-np.pi, np.pi, len(problem.circuit.parameters))
    alone = qshard.train(problem.circuit, problem.hamiltonian, start, run=tmp_path / "a", steps=4)
    assert (rows[3].energy, rows[3].params.tobytes()) == (alone.energy, alone.params.tobytes())


def test_a_point_that_fails_is_named_and_the_others_finish(tmp_path):
    problem = SmallProblem(tmp_path)
    (wide := tmp_path / "wide.txt").write_text("1.0 [Z30]\n")
    words = "sweep", wide, problem.hamiltonian_file, "--circuit", problem.circuit_file, "--steps", 2
    done = commands.qshard(
        *words, "--params", problem.params_file, "--run", tmp_path / "s", expect=1
    )
    assert [line.split()[1] for line in done.stdout.splitlines()] == ["state", "failed", "done"]
    assert "1 of 2 points did not finish. wide." in done.stderr


def test_a_sweep_holds_no_file_open_for_a_point_that_has_ended(tmp_path):
    problem, counts = SmallProblem(tmp_path), []
    given = {"circuit": problem.circuit, "starts": 12, "steps": 1, "at_once": 1}

    def count(_):
        counts.append(sum(each.path.startswith(str(tmp_path)) for each in Process().open_files()))

    qshard.sweep([problem.hamiltonian], run=tmp_path / "s", on_point=count, **given)
    assert len(counts) == 12 and max(counts) <= 1


def test_seeds_give_an_ansatz_other_starts(tmp_path):
    rows = qshard.sweep("lih", ansatz="hardware-efficient", starts=2, steps=1, run=tmp_path)
    assert [row.point for row in rows] == ["lih.seed0", "lih.seed1"]
    assert rows[0].energy != rows[1].energy


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (["lih", "--values", "1,2"], "with {} in it"),
        ([HYDROGEN, "--values", "1:2:0"], "FIRST:LAST:STEP"),
        ([HYDROGEN, "--values", "3:2:0.5"], "FIRST:LAST:STEP"),
        (["lih", "missing.xyz"], "missing.xyz"),
        (["lih", "--starts", "3"], "no random start"),
        (["lih", "--at-once", "0"], "--at-once is 0"),
    ],
)
def test_bad_input_is_refused_before_any_run_starts(tmp_path, words, message):
    assert message in commands.qshard("sweep", *words, "--run", tmp_path / "s", expect=2).stderr
    assert not (tmp_path / "s").exists()


def names(sources):
    return [label.name for label in labelled(sources)]


def test_labels_are_distinct_and_safe_as_names():
    assert names(["a/x.xyz", "a/y.xyz"]) == ["x", "y"]
    assert names(["a/FCIDUMP", "b/FCIDUMP"]) == ["a_FCIDUMP", "b_FCIDUMP"]
    assert names([HYDROGEN.format(1), HYDROGEN.format(2)]) == ["0", "1"]
    assert names({"..": 1, "r = 1/2": 2, 0.5: 3}) == ["_.", "r_1_2", "0.5"]
    with pytest.raises(qshard.InputError, match="same label"):
        labelled({"a b": 1, "a_b": 2})


def test_a_label_keeps_the_decimals_of_its_point():
    assert names(["hubbard 2x2 u=0.5", "hubbard 2x2 u=1.5"])[0] == "hubbard_2x2_u_0.5"
    assert names(["hubbard 2x2 u=0.5", "FCIDUMP_r1.25", "h.txt", HYDROGEN.format(1)]) == [
        *("hubbard_2x2_u_0.5", "FCIDUMP_r1.25", "h", "3")
    ]


def test_a_point_has_converged_only_as_solve_would_say(tmp_path):
    words = "sweep", "H 0 0 0; H 0 0 1.5; H 0 1.5 0; H 0 1.6 1.5", "--run", tmp_path / "s"
    (row,) = qshard_json(*words, "--threshold", 0.1)
    assert qshard.status(row["run"]).converged and row["energy"] > row["exact_energy"] + 0.002
    assert not row["converged"] and "above the exact one" in row["doubt"]
    assert "not converged" in commands.qshard(*words).stdout


@pytest.fixture
def fields(tmp_path):
    """A sweep of a circuit over files, and three of those."""
    paths = [tmp_path / name for name in ("a.txt", "b.txt", "more/a.txt")]
    for number, path in enumerate(paths, 1):
        path.parent.mkdir(exist_ok=True)
        path.write_text(f"{number}.0 Z0\n0.5 X0\n")
    circuit = qshard.formats.parse_qasm("input float t; qubit q; ry(t) q;")
    return partial(qshard.sweep, circuit=circuit, run=tmp_path / "s", threads=1), paths


def test_points_keep_their_runs_when_others_are_added(fields):
    sweep, (a, b, namesake) = fields
    before = sweep([a, b], steps=2)
    added, *after = sweep([namesake, a, b], steps=2)
    assert [row.run for row in after] == [row.run for row in before] and added.state == "done"

    one, two = (qshard.PauliSum.from_terms([(weight, "X0")]) for weight in (1.0, 2.0))
    (first,), (added, again) = sweep([one], steps=2), sweep([two, one], steps=2)
    assert again.run == first.run and added.energy == pytest.approx(2 * first.energy, rel=1e-6)
    assert sweep({"4.0": two}, steps=2)[0].run == sweep({"4": two}, steps=2)[0].run


def test_a_new_point_does_not_take_the_name_of_a_dropped_one(fields):
    sweep, _ = fields
    one, two, three = (qshard.PauliSum.from_terms([(x, "X0")]) for x in (1.0, 2.0, 3.0))
    before = sweep([one, two], steps=2)
    kept, added = sweep([two, three], steps=2)
    assert (kept.run, added.state) == (before[1].run, "done")
    assert added.energy == pytest.approx(3 * before[0].energy, rel=1e-6)
    assert [row.run for row in sweep([two, three], steps=2)] == [kept.run, added.run]
    assert [row.run for row in sweep([one, two], steps=2)] == [row.run for row in before]


def test_a_point_that_lost_its_position_to_another_finds_its_run_later(fields):
    sweep, _ = fields
    one, two, three = (qshard.PauliSum.from_terms([(x, "X0")]) for x in (1.0, 2.0, 3.0))
    sweep([one, two], steps=2)
    added, _ = sweep([three, one], steps=2)
    assert [(row.run, row.state) for row in sweep([three], steps=2)] == [(added.run, "done")]


def test_points_and_starts_without_names_keep_their_runs_in_a_shorter_list(fields):
    sweep, _ = fields
    points = [qshard.PauliSum.from_terms([(x, "X0")]) for x in (1.0, 2.0, 3.0)]
    starts = [[0.1], [0.2]]
    before = sweep(points, starts=starts, steps=2)
    (last,) = sweep(points[-1:], starts=starts[-1:], steps=2)
    assert (last.run, last.state, last.energy) == (before[-1].run, "done", before[-1].energy)


def test_a_run_that_cannot_be_read_fails_only_its_point(fields, tmp_path):
    sweep, (a, b, _) = fields
    sweep([a, b], steps=2)
    for path in tmp_path.glob("s/a/run-*/log/*"):
        path.unlink()
    damaged, sound = sweep([a, b], steps=4)
    assert (damaged.state, sound.state, sound.step) == ("failed", "done", 4) and damaged.message


def test_a_sweep_without_steps_keeps_the_stored_length(fields):
    sweep, (a, b, _) = fields
    sweep([a], steps=3)
    assert [row.step for row in sweep([a, b])] == [3, 200]


def test_points_with_the_same_integrals_keep_their_own_runs(tmp_path):
    singlet = qshard.load_molecule(HYDROGEN.format(1))
    states = [singlet, singlet.with_target(3), singlet.with_target(1, "A1u")]
    options = {"run": tmp_path / "s", "steps": 2, "threads": 1}
    before = qshard.sweep(states, **options)
    after = qshard.sweep(states[::-1], **options)
    assert [(row.run, row.state) for row in after[::-1]] == [(row.run, "done") for row in before]


def test_a_curve_of_exact_states_has_a_column_for_each(tmp_path):
    options = "--values", "2,4", "--solver", "exact", "--states", "2", "--format", "csv"
    done = commands.qshard("sweep", "hubbard 2 u={}", *options, "--run", tmp_path)
    rows = [*csv.DictReader(io.StringIO(done.stdout))]
    found = [[float(row[name]) for name in ("energy", "energy_1")] for row in rows]
    np.testing.assert_allclose(found, [[1 - 5**0.5, 0], [2 - 8**0.5, 0]], rtol=0, atol=1e-10)
