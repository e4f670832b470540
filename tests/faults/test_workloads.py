"""Faults must strike every kind of pass, so the workloads' stored plans must hold them."""

import pytest

import qshard
from faultlab.rig.jobs import Job
from faultlab.rig.workloads import workload
from qshard.compiler import full_planner
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement.moves import PassRange, Remap, SpinSwap
from qshard.placement.placement import place
from tests.compat.runs import plan_features, stored_object
from tests.support.schedules import allow_tiny_pieces, schedule_of, sent_in_pieces

TILES = {"TilePass in gates", "TilePass in adjoint"}
SECTOR = {"SectorGatePass in gates", "SectorGatePass in adjoint"}
REQUIRED = {
    ("full", "ladder"): TILES | {"real PauliPass"},
    ("full", "complex"): TILES | {"complex PauliPass"},
    ("full", "conserving"): TILES | {"streamed PauliPass"},
    ("full", "sector-electrons"): TILES | {"ElectronPass in operator"},
    ("full", "dense-electrons"): TILES | {"ElectronPass in operator"},
    ("full", "wide"): TILES | {"DropPass in adjoint"},
    ("full", "frames"): TILES | {"FramePass in operator", "ElectronPass in operator"},
    ("full", "rotated"): TILES | {"FramePass in operator", "real BandPass", "real TurnPass"},
    ("sector", "ladder"): SECTOR | {"real PairPass"},
    ("sector", "complex"): SECTOR | {"complex PairPass"},
    ("sector", "dense-electrons"): SECTOR | {"real OppositeSpinPass", "real SameSpinPass"},
    ("sector", "rotated"): SECTOR | {"real RotatedPass", "real RotatedRowsPass"},
    ("sector", "late-terms"): SECTOR | {"LateTermsPass in adjoint"},
    ("sector", "wide"): SECTOR | {"real SectorPauliPass", "DropPass in adjoint"},
    ("sector", "excitations"): SECTOR
    | {"SectorDirectPass in gates", "SectorDirectPass in adjoint"},
    ("irrep", "complex"): SECTOR | {"complex SectorPauliPass"},
    ("irrep", "dense-electrons"): SECTOR | {"real OppositeSpinPass", "real SameSpinPass"},
    ("irrep", "excitations"): SECTOR | {"SectorDirectPass in gates", "DropPass in adjoint"},
}


@pytest.mark.parametrize(("storage", "name"), REQUIRED)
def test_a_workload_has_the_passes_that_it_is_there_for(storage, name, tmp_path):
    circuit, hamiltonian, _, params = workload(name, storage).files(tmp_path)
    run, options = tmp_path / "run", {"ranks": Job.ranks, "threads": 1, "storage": storage}
    qshard.train(circuit, hamiltonian, params, run=run, steps=1, **options)
    assert plan_features(stored_object(run, "plan")) >= REQUIRED[storage, name]


def test_the_workload_with_shared_angles_takes_one_spins_terms_twice():
    own = workload("shared-angles", "sector")
    plan = make_plan(Problem(own.circuit, own.hamiltonian), Job.ranks, storage="sector")
    assert plan.doubles_own_terms


def test_the_usual_workload_names_its_shards_by_parities(monkeypatch):
    def remaps():
        ladder = workload("ladder")
        plan = make_plan(Problem(ladder.circuit, ladder.hamiltonian), Job.ranks)
        actions = place(plan, Job.ranks).phases["backward"].actions
        return sum(isinstance(each, Remap) for each in actions)

    by_parities = remaps()
    monkeypatch.setattr(full_planner, "quietest_circuit", lambda by_qubits, *_: by_qubits)
    assert 0 < by_parities < remaps()


@pytest.mark.parametrize("storage", ["full", "sector", "irrep"])
def test_the_wide_workload_can_overlap_a_remap_in_every_phase(storage, monkeypatch):
    allow_tiny_pieces(monkeypatch)
    wide = workload("wide", storage)
    plan = make_plan(Problem(wide.circuit, wide.hamiltonian), Job.ranks, storage=storage)
    placed = place(plan, Job.ranks)
    for phase in "forward", "hamiltonian", "backward":
        assert sent_in_pieces(schedule_of(plan, placed, phase)), phase


def test_the_excitations_overlap_a_direct_exchange(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    own = workload("excitations", "sector")
    plan = make_plan(Problem(own.circuit, own.hamiltonian), Job.ranks, storage="sector")
    placed = place(plan, Job.ranks)
    sent = sent_in_pieces(schedule_of(plan, placed, "backward"))
    assert any(isinstance(action, PassRange) for action, _ in sent)


def test_lucj_overlaps_a_spin_swap_in_both_sweeps(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    own = workload("lucj", "sector")
    plan = make_plan(Problem(own.circuit, own.hamiltonian), Job.ranks, storage="sector")
    placed = place(plan, Job.ranks)
    for phase in "forward", "backward":
        sent = sent_in_pieces(schedule_of(plan, placed, phase))
        assert any(isinstance(action, SpinSwap) for action, _ in sent), phase
