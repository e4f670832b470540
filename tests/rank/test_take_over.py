"""A new worker can go on from any pause point of any request, and reports the same bits."""

import itertools
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.compiler.planner import make_plan
from qshard.errors import AttemptError, CorruptionError
from qshard.exchange.window import Window
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state
from qshard.placement.moves import PassRange
from qshard.placement.placement import place
from qshard.placement.schedule import phases as scheduling
from qshard.placement.schedule.tasks import SendPiece, Wait
from qshard.rank.checkpoint import RankCheckpoint
from qshard.rank.program import Program
from qshard.rank.queries import Amplitudes, DensityMatrices
from qshard.rank.requests import Evaluate, Grow, Operate, Outcome, Prepare, Step
from qshard.rank.worker import Worker
from tests.compiler.pinned import PROBLEMS, excitations
from tests.rank import test_even_growth as even_growth
from tests.rank import test_even_tour as even_tour
from tests.rank import test_late_terms as late_terms
from tests.rank import test_overlap as overlapping
from tests.rank import test_product_start as product_start
from tests.rank import test_rotated_sectors as rotated_sectors
from tests.rank import test_rotated_vector as rotated_vector
from tests.rank import test_spin_penalty as spin_penalty
from tests.rank.test_averaging import averaged_problem
from tests.rank.test_half_storage import problem_of
from tests.support.meshes import run_on_mesh
from tests.support.recurrence import NAMES, Recurrence
from tests.support.schedules import allow_tiny_pieces, bridges_in, schedule_of

LBFGS, SPSA = OptimizerSettings("lbfgs"), OptimizerSettings("spsa")


class Left(Exception):
    """The worker has given its state away."""


class Relay:
    """Answers requests, and passes each on to a new worker at every one of its pause points."""

    def __init__(self, program, mesh, folder, operate=Recurrence.operate, kind="recurrence"):
        self._arguments = program, mesh, 1, folder, int, {kind: operate}, self._leave
        self.worker, self.handovers = Worker(*self._arguments), 0

    def handle(self, request):
        while True:
            try:
                return self.worker.handle(request)
            except Left:
                arranged = self.worker._state.schedules
                self.worker, self.handovers = Worker(*self._arguments), self.handovers + 1
                self.worker._state.schedules = arranged  # That would be most of the time.
                self.worker.stand_by()
                self.worker.take_over(self._checkpoint, self._arrive)

    def _leave(self):
        self._checkpoint = codec.decode(codec.encode(self.worker.checkpoint()), RankCheckpoint)
        self._vectors = [
            vector.copy() for vector in self.worker.vectors[: self._checkpoint.vectors]
        ]
        self._fingerprint = self.worker.fingerprint(self._checkpoint.vectors)
        raise Left

    def _arrive(self):
        with self.worker.pausing():
            for own, given in zip(self.worker.vectors, self._vectors, strict=False):
                own[:] = given
            assert self.worker.fingerprint(self._checkpoint.vectors) == self._fingerprint


@cache
def planned(name):
    if name == "rotated vector":
        return None, rotated_vector.planned(4), rotated_vector.PARAMS
    if name == "rotated sector":
        plan = rotated_sectors.rotated_plan(rotated_sectors.problem_of("real"), 2)
        return None, plan, rotated_sectors.PARAMS
    if name == "bridged":
        return None, *overlapping.planned("rotated rows")
    if name == "grown evenly":
        (plan, _), request = even_growth.planned()
        return None, plan, request.params
    if name == "even":
        return None, even_tour.planned("closed", 2), even_tour.problem_of("closed")[1]
    if name == "spin penalty":
        return spin_penalty.planned_evenly()
    if name == "late terms":
        return None, late_terms.planned("uccsd", True), late_terms.problem_of("uccsd")[1]
    if name == "product":
        return None, product_start.planned("lucj"), product_start.problem_of("lucj")[1]
    make, ranks, storage = OWN_PROBLEMS.get(name) or PROBLEMS[name]
    plan = make_plan(problem := make(), ranks, storage=storage)
    return problem, plan, np.linspace(0.1, 0.9, plan.parameter_count)


def with_long_direct_runs():
    terms = [(1 + qubit / 7, f"Z{qubit} Z{qubit + 3}") for qubit in range(21)]
    return Problem(excitations(12, 6, 60).circuit, PauliSum.from_terms(terms))


OWN_PROBLEMS = {
    "small irrep": (lambda: excitations(8, 4, 20, irreps=2), 4, "irrep"),
    "direct": (with_long_direct_runs, 8, "sector"),
    "half": (lambda: problem_of(5, (2, 2))[0], 3, "half"),
    "several starts": (lambda: averaged_problem("growing")[0], 2, "sector"),
}


def steps(_, params, optimizer=LBFGS):
    return [
        Step(1, optimizer, initial_state(optimizer, params, None)),
        Step(2, optimizer, save_as="a"),
    ]


def energies(problem, params):
    return steps(problem, params, SPSA)


def gradients(_, params):
    return [Evaluate(params, True)]


def variances(_, params):
    return [Evaluate(params, True, True)]


def growth(problem, params):
    chosen, state = np.zeros(0, np.int64), initial_state(LBFGS, params, None)
    return [Grow(params, codec.encode(problem), chosen, LBFGS, state)]


def readings(_, params):
    queries = (DensityMatrices(),), (Amplitudes(np.arange(64)), DensityMatrices())
    return [Prepare(params, queries=asked) for asked in queries]


def stages(_, params):
    stops = planned("wide rotation")[1].phases["forward"].stops
    assert stops
    ends = itertools.pairwise([0, *stops, None])
    return [Prepare(params, start_pass=start, stop_pass=stop) for start, stop in ends]


def operations(_, params):
    later = (Operate("recurrence", step, codec.encode(step == 1), NAMES) for step in (1, 2, 3))
    return [Prepare(params), *later]


@pytest.mark.parametrize(
    ("name", "requests"),
    [
        *itertools.product(["rotated vector", "rotated sector"], [steps, energies]),
        *itertools.product(["wide rotation", "small irrep"], [steps, operations]),
        ("wide rotation", stages),
        *itertools.product(["late terms"], [steps, variances]),
        *itertools.product(["product"], [steps, variances]),
        ("bridged", variances),
        ("direct", gradients),
        ("tapered", steps),
        *itertools.product(["half", "even", "spin penalty"], [steps]),
        ("grown sector", growth),
        ("grown evenly", lambda *_: [even_growth.planned()[1]]),
        *itertools.product(["several starts"], [steps, energies, growth]),
        ("sector densities", readings),
        ("full densities", readings),
    ],
)
def test_a_request_that_moves_at_every_pause_point_has_the_same_bits(
    name, requests, tmp_path, monkeypatch
):
    for limit in "LEAST_CORE_S", "FEWEST_DOUBLES":
        monkeypatch.setattr(scheduling, limit, 0)
    allow_tiny_pieces(monkeypatch)
    problem, plan, params = planned(name)
    program, asked = Program(plan, place(plan, 3)), requests(problem, params)

    def reports_of(worker):
        reports = map(worker.handle, asked)
        return [
            codec.encode(replace(report, seconds={}, bytes_sent=0, wire_bytes=0))
            for report in reports
        ]

    def compare(mesh):
        wanted = reports_of(
            Worker(program, mesh, 1, tmp_path / "twin", int, {"recurrence": Recurrence.operate})
        )
        relay = Relay(program, mesh, tmp_path / "moved")
        assert reports_of(relay) == wanted
        return relay.handovers

    assert min(run_on_mesh(compare, [1] * program.placement.ownership.ranks)) >= len(asked)


def on_one_rank(name, act):
    _, plan, params = planned(name)
    return run_on_mesh(lambda mesh: act(Program(plan, place(plan, 1)), mesh, params), [1])[0]


def test_work_that_the_record_lacks_is_not_handed_over(tmp_path):
    def operate(state, _):
        state.program.sweeps["forward"].run(state.work)
        state.run("hamiltonian")
        return Outcome()

    def act(program, mesh, params):
        list(map(Relay(program, mesh, tmp_path, operate).handle, operations(None, params)))

    with pytest.raises(AttemptError, match="a kernel ran outside any effect"):
        on_one_rank("wide rotation", act)


def test_a_successor_s_windows_change_nothing_in_the_checksummed_checkpoint():
    def act(_, mesh, __):
        given = mesh.exchanger.choices._replace(windows={1: vars(Window())})
        mesh.exchanger.choices, before = given, codec.encode(given)
        mesh.exchanger.windows[1].record(1e9)
        return codec.encode(given) == before

    assert on_one_rank("wide rotation", act)


def test_a_checkpoint_is_not_left_for_a_later_request(tmp_path):
    def act(program, mesh, params):
        relay = Relay(program, mesh, tmp_path)
        with pytest.raises(Left):
            relay.worker.handle(Prepare(params))
        successor = Worker(*relay._arguments)
        successor.take_over(relay._checkpoint, int)
        successor.handle(Prepare(params), is_recorded=False)

    with pytest.raises(AttemptError, match="cannot go on from a position"):
        on_one_rank("wide rotation", act)


def test_a_rank_that_leaves_checks_the_tables_that_it_has_computed_from(tmp_path):
    def act(program, mesh, params):
        def leave():
            program.constants["hamiltonian"] += 1
            with pytest.raises(CorruptionError):
                worker.fingerprint(1)
            program.constants["hamiltonian"] -= 1

        worker = Worker(program, mesh, 1, tmp_path, at_pause_point=leave)
        worker.handle(Prepare(params))

    on_one_rank("wide rotation", act)


def test_a_pause_point_lies_between_the_halves_of_a_pass(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    assert bridges_in(planned("bridged")[1], 3, "hamiltonian")


def test_a_pause_point_lies_inside_a_run_of_direct_passes(monkeypatch):
    allow_tiny_pieces(monkeypatch)
    plan = planned("direct")[1]
    found = schedule_of(plan, place(plan, 3), "backward", may_pause=True)
    last_direct = arrived = inside = 0
    for stretch in found.stretches:
        inside += last_direct > arrived
        for each in stretch:
            if isinstance(each, SendPiece) and isinstance(found.actions[each.task], PassRange):
                last_direct = each.number
            elif isinstance(each, Wait):
                arrived = each.number
    assert inside
