"""Runs that a release stored open whole, and go on with the bits that it would have got.

Those with retired passes, and growing ones of earlier planners, go on closely once planned anew.
The growing ones then have the circuit and the bits that release 0.3.0 gets if it plans them anew,
or 0.4.1 for those of a later format. Three have those bits only with that planner's steps.
"""

import os
import shutil

import numpy as np
import pytest

from qshard import InputError, load_molecule, trained_circuit
from qshard.chemistry import jordan_wigner
from qshard.model import reference
from tests.compat import clusters, growing, programs, runs
from tests.compat.test_specification import stored_doubles
from tests.support.commands import qshard, qshard_json

OUTDATED = [*runs.RETIRED, *filter(runs.needs_new_planner, runs.ADAPTIVE)]
OUTDATED_IN_A_ROUND = list(filter(runs.needs_new_planner, growing.PROBLEMS))
PLANNED_ALIKE = "adapt-settling", "adapt-irrep-start", "adapt-inserting", "grown-10"
"""Growing runs of an earlier planner, whose rounds today's planner would plan the same."""
FORCED_IN_A_REPLAN = {"adapt-full": "former-steps", "even-grid": "rotated", "adapt-even": "rotated"}
"""Other rounding chooses other tied strings, and only large states can have even storage."""
each_training = pytest.mark.parametrize("name", runs.TRAININGS)
each_current_training = pytest.mark.parametrize(
    "name", [name for name in runs.TRAININGS if name not in OUTDATED or name in PLANNED_ALIKE]
)


def copy_of(name, tmp_path):
    return shutil.copytree(runs.stored_runs()[name], tmp_path / name)


def current_copy_of(name, tmp_path):
    run = copy_of(name, tmp_path)
    if name in PLANNED_ALIKE:
        runs.credit_to_this_planner(run)
    return run


def files_in(run):
    return {path.relative_to(run): path.read_bytes() for path in run.rglob("*") if path.is_file()}


@each_training
def test_a_run_opens_whole(name, tmp_path):
    run = copy_of(name, tmp_path)
    runs.assert_as_expected(name, "stored", run)
    (verdict,) = qshard_json("verify", run)
    assert verdict["problems"] == []
    assert verdict["files"] == len([*run.glob("shards/*/*.shard")])
    qshard("report", run, "--output", tmp_path / "report.html")
    (analysis,) = qshard_json("analyze", run)
    assert np.isfinite(analysis["energy"])


@each_current_training
def test_a_run_resumes_on_another_rank_count(name, tmp_path):
    run, training = current_copy_of(name, tmp_path), runs.TRAININGS[name]
    ranks = training.ranks % 3 + 1
    steps = qshard_json("resume", run, "--steps", training.steps, "--ranks", ranks, "--threads", 2)
    assert steps[0]["step"] == training.stored_steps + 1
    runs.assert_as_expected(name, "resumed", run, read=runs.read_in_process)


@each_current_training
def test_the_command_that_began_a_run_extends_it(name, tmp_path):
    run, training = current_copy_of(name, tmp_path), runs.TRAININGS[name]
    options = "--run", run, "--steps", training.steps, "--ranks", training.ranks
    runs.train(name, *options)
    runs.assert_as_expected(name, "resumed", run, read=runs.read_in_process)


@pytest.mark.parametrize("name", OUTDATED)
def test_an_outdated_run_asks_for_a_new_plan_and_loses_nothing(name, tmp_path):
    run, training = copy_of(name, tmp_path), runs.TRAININGS[name]
    for command in ["resume", run], [*training.command.split(), "--run", run]:
        inputs = runs.inputs(training.format)
        refusal = qshard(*command, "--steps", training.steps, cwd=inputs, expect=2)
        assert "resume --replan" in refusal.stderr
        assert files_in(run) == files_in(runs.stored_runs()[name])
    options = "--steps", training.steps, *["--ranks", training.ranks] * (name not in runs.RETIRED)
    steps = qshard_json("resume", run, "--replan", *options)
    last = len(runs.expected()[name]["resumed"]["history"])
    assert [row["step"] for row in steps] == [*range(training.stored_steps + 1, last + 1)]
    if name not in runs.RETIRED:
        runs.assert_grown_as_released(name, run)


def test_the_program_that_began_a_run_extends_it(tmp_path):
    run = copy_of("python", tmp_path)
    runs.assert_as_expected("python", "stored", run)
    runs.train_in_python(run, steps=4)
    runs.assert_as_expected("python", "resumed", run, read=runs.read_in_process)


@pytest.mark.parametrize("by_its_program", [False, True])
@pytest.mark.parametrize("name", sorted(growing.PROBLEMS.keys() & PLANNED_ALIKE))
def test_a_run_inside_a_round_lowers_its_start_as_before(name, by_its_program, tmp_path):
    run = current_copy_of(name, tmp_path)
    runs.assert_as_expected(name, "stored", run)
    before = runs.newest_entry(run)["growth"]
    if by_its_program:
        growing.train(name, run, growing.STEPS)
    else:
        qshard("resume", run, "--steps", growing.STEPS, "--ranks", 1, "--threads", 2)
    runs.assert_as_expected(name, "resumed", run, read=runs.read_in_process)
    assert not before["is_due"] and 0 < before["round"] < runs.newest_entry(run)["growth"]["round"]


@pytest.mark.parametrize("name", OUTDATED_IN_A_ROUND)
def test_a_run_inside_a_round_of_an_earlier_planner_grows_after_a_replan(name, tmp_path):
    run, expected = copy_of(name, tmp_path), runs.expected()[name]
    with pytest.raises(InputError, match="resume --replan"):
        growing.train(name, run, growing.STEPS)
    assert files_in(run) == files_in(runs.stored_runs()[name])
    runs.assert_as_expected(name, "stored", run)
    before = runs.newest_entry(run)["growth"]
    qshard("resume", run, "--replan", "--steps", growing.STORED_STEPS + 1, "--ranks", 2)
    growing.train(name, run, growing.STEPS)
    assert "replanned" in {row["kind"] for row in qshard_json("history", run, "--notices")}
    assert before["round"] < runs.newest_entry(run)["growth"]["round"]
    found = runs.outcome(run)
    runs.assert_grown_as_released(name, run)
    history = found["history"]
    # The optimizer amplifies a change of rounding, to 1e-9 by step 20.
    np.testing.assert_allclose(history[:12], expected["resumed"]["history"][:12], rtol=0, atol=1e-9)
    circuit, params = trained_circuit(run)
    if circuit.qubits < 20:
        wanted = reference.expectation(circuit, growing.hamiltonian_of(name), params)
        assert abs(found["energy"] - wanted) < 1e-10


@pytest.mark.parametrize(("name", "steps"), [("adapt-full", 18), ("grown-8", 30), ("grown-12", 30)])
def test_with_the_former_planner_s_steps_a_replanned_run_has_the_released_bits(
    name, steps, tmp_path
):
    run, former = copy_of(name, tmp_path), os.environ | runs.forcing("former-steps")
    qshard("resume", run, "--replan", "--steps", steps, "--ranks", 2, env=former)
    found = runs.outcome(run, read=runs.read_in_process)
    runs.assert_as_replanned(name, found, has_former_steps=True)


@each_training
def test_a_run_that_is_planned_anew_keeps_its_past_and_goes_on_closely(name, tmp_path):
    """What a release with other rounding asks of its users. Another rank count rounds otherwise."""
    run, training = copy_of(name, tmp_path), runs.TRAININGS[name]
    stored, resumed = (runs.expected()[name][moment] for moment in ("stored", "resumed"))
    ranks = 1 if training.ranks > 1 else 4
    options = "--steps", training.steps, "--ranks", ranks, "--threads", 1
    options += ("--storage", "full") * (name == "adapt-full")
    variables = os.environ | runs.forcing(FORCED_IN_A_REPLAN.get(name, ""))
    qshard("resume", run, "--replan", *options, env=variables)
    assert runs.stored_object(run, "plan") != runs.stored_object(runs.stored_runs()[name], "plan")
    assert "replanned" in runs.notice_kinds(run)

    found = runs.outcome(run, read=runs.read_in_process)
    assert found["history"][: training.stored_steps] == stored["history"]
    assert found["settings"].items() >= stored["settings"].items()
    pairs = [(found[key], resumed[key]) for key in ("history", "energy")]
    if name not in runs.ADAPTIVE:  # Rounding decides the order of generators that symmetry ties.
        pairs.append((found["params"], resumed["params"]))
    if stored["settings"]["history"]:  # A reduced Hessian's basis may turn with the rounding.
        pairs += [(found["optimizer"][key], value) for key, value in resumed["optimizer"].items()]
    for ours, theirs in pairs:
        ours, theirs = np.array(ours, float), np.array(theirs, float)
        np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-9, strict=True)


@pytest.mark.parametrize("storage", [(), ("--storage", "full")], ids=["tapered", "full"])
def test_a_growing_run_that_is_planned_anew_stays_exact(storage, tmp_path):
    """Its next round, at step 9, has tied Pauli strings. Other rounding may choose others."""
    run, resumed = copy_of("adapt-full", tmp_path), runs.expected()["adapt-full"]["resumed"]
    qshard("resume", run, "--replan", "--steps", 18, "--ranks", 1, "--threads", 1, *storage)
    (status,), found = qshard_json("status", run), runs.outcome(run)
    assert bool(status["manifest"]["state"]["shape"].get("tapering")) == (not storage)
    assert found["converged"]
    ours, theirs = (np.array(each["history"][:8], float) for each in (found, resumed))
    np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-9, strict=True)
    assert len(found["params"]) == len(resumed["params"])
    circuit, params = trained_circuit(run)
    wanted = reference.expectation(circuit, jordan_wigner(load_molecule("lih")), params)
    assert abs(found["energy"] - wanted) < 1e-10


@pytest.mark.parametrize(
    "name", ["real-adam", "complex-sgd", "sector-adam", "sector-phases", "irrep-real"]
)
def test_repair_computes_the_stored_amplitudes_again(name, tmp_path):
    def amplitudes():
        """In the qubits' order, since a later release may cut the state into other shards."""
        assert len([*run.glob("shards/*")]) == 1
        return stored_doubles(run).tobytes()

    run = copy_of(name, tmp_path)
    stored = amplitudes()
    next(run.glob("shards/*/*.shard")).unlink()
    (verdict,) = qshard_json("verify", run, "--repair")
    assert verdict["repaired"]
    assert amplitudes() == stored


@pytest.mark.parametrize("ranks", [4, 3])
@pytest.mark.parametrize("name", runs.SIMULATIONS)
def test_a_saved_simulation_goes_on_from_its_files(name, ranks, tmp_path):
    run, number = copy_of(name, tmp_path), runs.SIMULATIONS[name]
    assert (
        runs.simulation_outcome(number, run, ranks) == runs.expected()[runs.simulation_key(number)]
    )
    notices = qshard_json("history", run, "--notices")
    assert notices and "damaged" not in {notice["kind"] for notice in notices}


@pytest.mark.parametrize("name", ["simulation-finished", "simulation-interrupted"])
def test_a_saved_simulation_with_retired_passes_is_planned_anew(name, tmp_path):
    run, retired = copy_of(name, tmp_path), runs.stored_runs()[runs.RETIRED[0]]
    plan = runs.newest_entry(retired)["spec"]["plan"]
    shutil.copy(retired / "objects" / plan, run / "objects")
    newest = max((run / "log").glob("?" * 12))
    body = runs.read_body(newest)
    body["value"]["spec"]["plan"] = plan
    runs.write_body(newest, int(newest.name), body)

    for _ in range(2):
        found, wanted = runs.simulation_outcome(1, run, 2), runs.expected()["simulation"]
        assert found["counts"] == wanted["counts"]
        for index, amplitude in wanted["amplitudes"].items():
            assert found["amplitudes"][index] == pytest.approx(amplitude, abs=1e-12)
    kinds = [notice["kind"] for notice in qshard_json("history", run, "--notices")]
    assert kinds.count("replanned") == 1 and "damaged" not in kinds


@pytest.mark.parametrize("name", runs.SEARCHES)
def test_a_search_opens_whole_and_goes_on_with_its_bits_on_other_ranks(name, tmp_path):
    run, wanted = copy_of(name, tmp_path), runs.expected()[name]
    assert runs.search_outcome(run) == wanted["stored"] and not wanted["stored"]["is_finished"]
    (verdict,) = qshard_json("verify", run)
    assert verdict["problems"] == [] and verdict["files"] == len([*run.glob("shards/*/*.shard")])
    runs.finish_search(run, runs.SEARCHES[name].ranks % 3 + 1)
    assert runs.search_outcome(run) == wanted["resumed"] and wanted["resumed"]["is_finished"]
    assert not {"damaged", "repaired", "replanned"} & runs.notice_kinds(run)


@pytest.mark.parametrize("name", programs.PROGRAMS)
def test_a_program_s_run_opens_whole_and_goes_on_with_its_bits_on_other_ranks(name, tmp_path):
    clusters.call_in_namespaces(programs.open_and_go_on, name, tmp_path)


def features_of_format(number):
    plans = (runs.stored_object(run, "plan") for run in runs.stored_runs(number).values())
    return set().union(*map(runs.plan_features, plans))


def test_the_runs_of_format_2_hold_every_kind_of_pass_and_every_way_to_stop():
    in_sweeps = "TilePass", "StreamPass", "SectorGatePass", "Turn", "Mix", "Group", "Recast"
    in_sectors = "SameSpinPass", "OppositeSpinPass", "PairPass", "SectorPauliPass"
    assert features_of_format(2) >= {
        *(f"{tag} in {phase}" for tag in in_sweeps for phase in ("gates", "adjoint")),
        *(
            f"{numbers} {tag}"
            for numbers in ("real", "complex")
            for tag in (*in_sectors, "SectorGatePass", "TilePass", "PauliPass", "ElectronPass")
        ),
        *(f"{tag} for a pool" for tag in ("TilePass", "SectorGatePass", "SectorDensityPass")),
        *(f"SectorGatePass with {field}" for field in ("free", "unflipped", "order_after")),
        *("PhasedTurn in a sector", "angle combinations", "ElectronPass with imaginary"),
        *("streamed PauliPass", "basis change", "start layout"),
    }
    entries = {name: runs.newest_entry(run) for name, run in runs.stored_runs(2).items()}
    settings = [each["spec"]["optimizer"] for each in entries.values() if each["spec"]["optimizer"]]
    assert {(each["name"], each["history"] is None) for each in settings} == {
        *((name, False) for name in ("adam", "sgd", "lbfgs", "spsa")),
        ("lbfgs", True),
    }
    adaptive = entries.keys() & set(runs.ADAPTIVE)
    assert {entries[name]["growth"]["is_due"] for name in adaptive} == {False, True}
    assert entries["sector-adam"]["steps"]["pages"] == 1
    assert "sector" in entries["sector-adam"]["saved"]["state"]["ownership"]
    assert entries["sector-simulation-interrupted"]["saved"]["passes_done"] > 0


def test_the_runs_of_format_3_hold_labels_on_both_kinds_of_split():
    names = "irrep-real", "irrep-complex", "adapt-irrep", "tapered"
    shapes = {name: runs.stored_object(runs.stored_runs()[name], "plan")["shape"] for name in names}
    assert shapes.pop("tapered")["tapering"]
    assert {max(each["sector"]["labels"]).bit_length() for each in shapes.values()} == {2, 3}
    assert {each["global_bits"] > each.get("global_row_bits", 0) for each in shapes.values()} == {
        False,
        True,
    }
    assert features_of_format(3) >= {
        f"{numbers} {tag}"
        for numbers in ("real", "complex")
        for tag in ("SectorGatePass", "SameSpinPass", "OppositeSpinPass")
    }


def test_the_runs_of_format_3_hold_loaded_starts_and_flipped_qubits():
    for name, feature in [
        ("start-sector", "start"),
        ("adapt-start", "start"),
        ("flipped-simulation-finished", "flipped"),
        ("flipped-simulation-interrupted", "flipped"),
    ]:
        assert feature in runs.plan_features(runs.stored_object(runs.stored_runs()[name], "plan"))


def test_the_runs_of_format_4_hold_what_it_added():
    stored = runs.stored_runs(4)
    plans = {name: runs.stored_object(run, "plan") for name, run in stored.items()}
    assert features_of_format(4) >= {"drift", "strict", "start"}
    assert all(plans["drift-sector"]["drift"].values())
    assert {plan["planner_version"] for plan in plans.values()} == {3}
    assert plans["tapered-spsa"]["shape"]["tapering"]
    assert plans["adapt-irrep-start"]["shape"]["sector"]["labels"]
    growth = runs.newest_entry(stored["adapt-settling"])["growth"]
    assert growth["settling"]["steps"] and growth["always_settles"] and not growth["has_converged"]
    assert runs.expected()["adapt-settling"]["resumed"]["converged"]
    assert runs.newest_entry(stored["deep-simulation-interrupted"])["saved"]["passes_done"] > 0


def test_the_runs_of_format_1_hold_every_kind_of_pass_and_step():
    in_sweeps = "TilePass", "StreamPass", "SectorPass", "Turn", "Mix", "Group", "Recast"
    assert features_of_format(1) >= {
        *(f"{tag} in {phase}" for tag in in_sweeps for phase in ("gates", "adjoint")),
        *(f"{tag} in operator" for tag in ("ClearPass", "PauliPass", "ElectronPass")),
        *(
            f"{numbers} {tag}"
            for numbers in ("real", "complex")
            for tag in ("TilePass", "PauliPass", "ElectronPass")
        ),
        *("fixed lanes", "packed lanes", "one spin", "two spins"),
        *("electrons in a sector", "electrons anywhere"),
        *("streamed PauliPass", "basis change", "start layout"),
    }


def test_the_runs_of_format_1_hold_every_optimizer_and_every_way_to_stop():
    entries = {name: runs.newest_entry(run) for name, run in runs.stored_runs(1).items()}
    settings = [entries[name]["spec"]["optimizer"] for name in entries.keys() & runs.TRAININGS]
    assert {each["name"] for each in settings} == {"adam", "sgd", "lbfgs", "spsa"}
    assert {each["schedule"] for each in settings} == {
        "constant",
        "cosine",
        "exponential",
        "inverse",
    }
    for name in "streamed-lbfgs", "streamed-spsa":
        *_, accepted = runs.expected()[name]["stored"]["history"][-1]
        assert not accepted, "it stopped inside a line search, or between two probes"
    assert entries["real-adam"]["steps"]["pages"] == 1
    assert entries["simulation-finished"]["saved"]["passes_done"] is None
    assert entries["simulation-interrupted"]["saved"]["passes_done"] > 0


def test_a_run_goes_on_though_its_only_copy_of_the_problem_is_lost(tmp_path):
    name = next(name for name in runs.TRAININGS if name not in runs.RETIRED)
    run, steps = copy_of(name, tmp_path), runs.TRAININGS[name].steps
    whole = qshard_json("resume", shutil.copytree(run, tmp_path / "whole"), "--steps", steps)
    (run / "objects" / qshard_json("status", run)[0]["manifest"]["problem"]).write_bytes(b"")
    found = qshard_json("resume", run, "--steps", steps)
    assert [each["energy"] for each in found] == [each["energy"] for each in whole]
    assert "cannot be checked" in qshard("history", run, "--notices").stdout
