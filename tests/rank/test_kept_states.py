"""With kept states only psi's low bits travel back, and no bit of a result changes."""

import multiprocessing

import numpy as np
import pytest

from qshard import codec
from qshard.compiler.gates.mirroring import with_mirrored_sweeps
from qshard.errors import CorruptionError
from qshard.model import reference
from qshard.numerics.checksums import arrays_in
from qshard.placement.keeping import _TABLE_WORDS, with_kept_states
from qshard.placement.passes import sector_gates
from qshard.placement.placement import place
from qshard.rank import keeping
from qshard.rank.executor import Executor
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.rank.worker import Worker
from qshard.sweeps.kept import KeptValues
from qshard.sweeps.sector.gates.direct import DirectSweep
from tests.rank import test_even_growth as even_growth
from tests.rank.test_take_over import Relay
from tests.support import grids
from tests.support.grids import rounded
from tests.support.kept_states import RANKS, case, count, count_widenings, keep_small_states, placed
from tests.support.meshes import run_on_mesh
from tests.support.ranks import run_ranks
from tests.support.schedules import allow_tiny_pieces

KINDS = ["layers", "full", "uccsd", "complex", "total count", "irrep", "late terms", "lucj"]
KINDS += ["product", "even"]


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    keep_small_states(monkeypatch)
    monkeypatch.setattr(sector_gates, "_DIRECT_ROUND_DOUBLES", 400)


@pytest.fixture
def widenings(monkeypatch):
    return count_widenings(monkeypatch)


@pytest.fixture
def restorings(monkeypatch):
    """Count how often they give high bits back to values that had only low ones."""
    counter, visit = multiprocessing.Value("i"), KeptValues.visit

    def noting(kept, team, values, tables, mode):
        before = values.copy()
        visit(kept, team, values, tables, mode)
        if mode == keeping.RESTORE and (changed := before != values).any():
            assert abs(before[changed]).max() <= kept.modulus / 2 < 1e-9
            count(counter)

    monkeypatch.setattr(KeptValues, "visit", noting)
    return counter


def numbers_in(outcome):
    return np.array([outcome.energy, *outcome.gradient])


def evaluated(plan, params, ranks, share, **options):
    """Return the numbers of a second request, which finds the first one's copies and moduli."""
    requests = [Evaluate(params[::-1].copy(), True), Evaluate(params, True)]
    options = {"transport": "tcp", "placement": placed(plan, ranks, share)} | options
    return numbers_in(run_ranks(plan, ranks, requests, **options)[-1][0].outcome)


@pytest.mark.parametrize("has_grid", [False, True], ids=["exact", "grid"])
@pytest.mark.parametrize("kind", KINDS)
def test_answers_are_right_and_have_the_bits_of_ranks_that_keep_nothing(
    kind, has_grid, widenings, restorings
):
    problem, params, plan = case(kind)
    plan = rounded(problem, plan) if has_grid else plan
    plain = evaluated(plan, params, 1, 0)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    np.testing.assert_allclose(plain, [energy, *gradient], rtol=0, atol=1e-10)
    assert not restorings.value
    for ranks, share, options in [
        (RANKS, 1, {}),
        (RANKS, 0.4, {"threads": 2}),
        (3, 1, {}),
        (7, 0.7, {"transport": "auto", "machines": [4, 3]}),
    ][: 2 if has_grid else None]:
        assert evaluated(plan, params, ranks, share, **options).tobytes() == plain.tobytes()
    assert restorings.value and not widenings.value


@pytest.mark.parametrize("kind", ["half", "doubled", "visits", "lent"])
def test_states_are_kept_beside_other_ways_to_apply_the_hamiltonian(kind, widenings, restorings):
    """Lent psi is displaced here, so the forward sweep keeps its states a second time."""
    problem, params, plan, _ = grids.case(kind)
    plan = rounded(problem, plan if plan.shape.sector else with_mirrored_sweeps(plan))
    placement = with_kept_states(plan, place(plan, RANKS), 1 << 30)
    found = evaluated(plan, params, RANKS, 1, placement=placement)
    assert found.tobytes() == evaluated(plan, params, 1, 0).tobytes()
    assert restorings.value and not widenings.value


def test_a_round_of_adapt_keeps_its_bits(widenings, restorings):
    (plan, _), request = even_growth.planned()
    requests, found = [Evaluate(request.params, True), request], []
    for ranks in 1, RANKS:
        options = {"transport": "tcp", "placement": placed(plan, ranks, 1)}
        step, screened = (own[0].outcome for own in run_ranks(plan, ranks, requests, **options))
        found.append((numbers_in(step).tobytes(), screened.energy, screened.grown.pool_gradient))
    assert found[0] == found[1]
    assert restorings.value and not widenings.value


def test_the_cases_keep_every_kind_of_state():
    names = [name for kind in KINDS for name in placed(case(kind)[2], RANKS, 1).kept]
    kinds = {(name.phase, name.is_journal) for name in names}
    assert kinds == {("backward", False), ("backward", True), ("hamiltonian", False)}


@pytest.mark.parametrize("kind", ["layers", "uccsd"])
def test_nothing_is_kept_without_memory_or_on_one_machine(kind):
    plan = case(kind)[2]
    for placement in placed(plan, RANKS, 0), placed(plan, RANKS, 1, ranks_per_machine=RANKS):
        assert (placement.spare_bytes, placement.kept) == (0, ())
        assert not any(placed.expansions for placed in placement.phases.values())


@pytest.mark.parametrize("share", [0.5, 1])
@pytest.mark.parametrize("kind", ["layers", "uccsd", "irrep"])
def test_ranks_keep_no_more_than_the_placement_says(kind, share, tmp_path):
    _, params, plan = case(kind)
    program = Program(plan, placement := placed(plan, RANKS, share))

    def serve(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        for _ in range(2):
            worker.handle(Evaluate(params, True))
        kept = worker._state.keeper._kept.values()
        return sum(array.nbytes for own in kept for array in own.arrays.values())

    # Parities and labels divide so few amplitudes unevenly.
    assert 0 < max(run_on_mesh(serve, [RANKS])) <= 1.3 * placement.spare_bytes


@pytest.mark.parametrize("kind", ["layers", "uccsd", "complex", "irrep"])
def test_tables_of_kept_states_are_built_in_one_step_and_fit_their_room(
    kind, monkeypatch, tmp_path
):
    (_, params, plan), built = case(kind), []

    def noted(build):
        return lambda *arguments: built.append(build(*arguments)) or built[-1]

    monkeypatch.setattr(keeping, "_visits", noted(keeping._visits))
    monkeypatch.setattr(DirectSweep, "_journal_places", noted(DirectSweep._journal_places))
    without = placed(plan, RANKS, 1)
    monkeypatch.setattr("qshard.placement.keeping._TABLE_WORDS", _TABLE_WORDS)
    program = Program(plan, placement := placed(plan, RANKS, 1))

    def serve(mesh):
        worker = Worker(program, mesh, 1, tmp_path)
        worker.handle(Evaluate(params, True))
        count = len(built)
        worker.handle(Evaluate(params[::-1].copy(), True))
        assert len(built) == count
        return sum(table.nbytes for table in arrays_in(built[1::2]))  # Each is built twice.

    assert placement.kept == without.kept
    assert 0 < max(run_on_mesh(serve, [RANKS])) <= placement.spare_bytes - without.spare_bytes


@pytest.mark.parametrize("kind", ["layers", "uccsd"])
def test_a_watch_for_damage_sees_none_in_residues(kind, restorings, tmp_path):
    _, params, plan = case(kind)
    program = Program(plan, placed(plan, RANKS, 1))

    def serve(mesh):
        worker = Worker(program, mesh, 1, tmp_path, is_watched=True)
        worker.handle(Evaluate(params, True))
        return worker._state.watch._has_changed

    assert not any(run_on_mesh(serve, [RANKS], transport="tcp")) and restorings.value


class MovingOnce(Relay):
    """Rank 1 moves at one pause point, and the others only pause there."""

    def __init__(self, program, mesh, folder, due):
        super().__init__(program, mesh, folder)
        self._points_left, self._moves = due, mesh.rank == 1

    def _leave(self):
        self._points_left -= 1
        if self._points_left == -1 and self._moves:
            super()._leave()
        elif self._points_left == -1:
            with self.worker.pausing():
                pass


@pytest.mark.parametrize("kind", ["layers", "uccsd", "late terms"])
def test_a_step_goes_on_from_every_pause_point_without_its_copies(kind, tmp_path):
    """In each request one rank moves at one pause point, so all earlier ones have used theirs."""
    _, params, plan = case(kind)
    program, request = Program(plan, placed(plan, 2, 1)), Evaluate(params, True)

    def serve(mesh):
        points = []
        worker = Worker(program, mesh, 1, tmp_path, at_pause_point=lambda: points.append(None))
        found = [worker.handle(request).outcome]
        for due in range(0, len(points), -(-len(points) // 40)):
            relay = MovingOnce(program, mesh, tmp_path, due)
            found.append(relay.handle(request).outcome)
            assert relay.handovers == mesh.rank
        return {numbers_in(outcome).tobytes() for outcome in found if outcome}

    found, _ = run_on_mesh(serve, [2], deadline_s=600, transport="tcp")
    assert found == {evaluated(plan, params, 1, 0).tobytes()}


@pytest.mark.parametrize("kind", ["layers", "uccsd"])
def test_too_small_a_modulus_is_widened_and_changes_no_bit(kind, widenings, monkeypatch):
    _, params, plan = case(kind)
    plain, start = evaluated(plan, params, 1, 0), keeping.Keeper.__init__

    def start_narrow(keeper, state):
        start(keeper, state)
        keeper._exponents[:] = -62

    monkeypatch.setattr(keeping.Keeper, "__init__", start_narrow)
    assert evaluated(plan, params, RANKS, 1).tobytes() == plain.tobytes()
    assert widenings.value == RANKS


def test_ranks_give_up_states_that_never_fit(widenings, monkeypatch):
    _, params, plan = case("layers")
    plain, visit = evaluated(plan, params, 1, 0), KeptValues.visit

    def keep_others(kept, team, values, tables, mode):
        visit(kept, team, -values if mode == keeping.KEEP else values, tables, mode)

    monkeypatch.setattr(KeptValues, "visit", keep_others)
    assert evaluated(plan, params, RANKS, 1).tobytes() == plain.tobytes()
    assert 0 < widenings.value <= 3 * RANKS


def strikes(plan, params, folder, damage):
    """Damage the last rank before each of its computations in the adjoint in turn.

    Return how many strikes were detected, how many changed nothing, and how many there were.
    """
    program = Program(plan, placed(plan, 2, 1))

    def attempt(due, mesh):
        worker, seen, compute = Worker(program, mesh, 1, folder), [], Executor._compute

        def struck(executor, action, phase, part):
            if phase == "backward" and seen.append(action) is None and len(seen) == due:
                mesh.rank and damage(worker._state)
            compute(executor, action, phase, part)

        worker._state.executor._compute = lambda *rest: struck(worker._state.executor, *rest)
        try:
            return codec.encode(worker.handle(Evaluate(params, True)).outcome), seen
        except CorruptionError:
            return None, seen

    def serve(mesh):
        clean, seen = attempt(0, mesh)
        found = [attempt(due, mesh)[0] for due in range(1, len(seen) + 1, -(-len(seen) // 60))]
        return found.count(None), found.count(clean), len(found)

    return run_on_mesh(serve, [2], deadline_s=600)[0]


def damage_psi(state):
    state.work.psi[np.argmax(abs(state.work.psi))] += 1.1e-10


@pytest.mark.parametrize("kind", ["layers", "uccsd"])
def test_all_damage_to_psi_is_reported_also_while_it_is_reduced(kind, tmp_path):
    _, params, plan = case(kind)
    detected, _, struck = strikes(plan, params, tmp_path, damage_psi)
    assert detected == struck > 5


@pytest.mark.parametrize(
    ("kind", "is_journal"), [("layers", False), ("uccsd", False), ("uccsd", True)]
)
def test_damage_to_what_is_kept_is_reported_or_changes_nothing(kind, is_journal, tmp_path):
    def damage(state):
        for name, kept in state.keeper._kept.items():
            for values in kept.arrays.values() if name.is_journal == is_journal else ():
                values[: len(values) // 2] += 1e-12

    _, params, plan = case(kind)
    detected, harmless, struck = strikes(plan, params, tmp_path, damage)
    assert detected > 3 and detected + harmless == struck
