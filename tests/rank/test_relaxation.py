"""Steps whose orbitals relax: their derivatives, their bits, and their checks for damage."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose
from scipy.linalg import expm

import qshard
from qshard import chemistry, codec
from qshard.api.inputs import load_problem
from qshard.api.notes import Penalties
from qshard.api.pools import with_pool
from qshard.api.relaxation import all_orbitals_of, with_relaxation
from qshard.chemistry.pools import build_pool
from qshard.chemistry.relaxed_problem import in_orbitals
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.kernels.team import Team
from qshard.model.relaxation import OrbitalStart
from qshard.optimizers.update import initial_state
from qshard.orbitals import transformation
from qshard.orbitals.algebra import contracted
from qshard.orbitals.derivatives import Densities, Hessian, Slopes
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Grow, Step
from qshard.rank.worker import Worker
from tests.rank.test_take_over import LBFGS, Relay
from tests.support.instruction_sets import output_with_avx2
from tests.support.meshes import run_on_mesh
from tests.support.ranks import outcome_of, run_ranks

IRREPS = np.array([0, 1, 0, 1, 0, 0, 1, 0, 1, 0, 0, 1, 0, 1, 1])


@cache
def relaxing(symmetric=True, penalty=0.0, active=7, electrons=(3, 2)):
    """Make a model with two core orbitals, whose bits depend on no library."""
    random, size = np.random.default_rng(5), len(IRREPS)
    irreps = IRREPS * symmetric
    pairs = irreps[:, None] ^ irreps
    one, two = random.random((size,) * 2) - 0.5, random.random((size,) * 4) - 0.5
    one = (one + one.T) * (pairs == 0) / 20 + np.diag(np.arange(size) / 2)
    for axes in (1, 0, 2, 3), (0, 1, 3, 2), (2, 3, 0, 1):
        two = two + two.transpose(axes)
    two *= (pairs[..., None, None] == pairs) / 50
    whole = chemistry.Molecule.from_integrals(1.0, one, two, tuple(2 + k for k in electrons))
    whole = replace(whole, point_group=chemistry.point_groups.PointGroup.of("Cs", irreps))
    molecule = qshard.load_molecule(whole, orbitals=range(2, 2 + active), frozen=[0, 1])
    name = "uccsd" if symmetric else "kupccgsd"
    circuit = chemistry.build_ansatz(name, molecule, layers=1).circuit
    problem = load_problem(circuit, molecule, "interleaved", Penalties(spin_squared=penalty))
    params = random.random(len(circuit.parameters)) / 3
    return molecule, with_relaxation(problem, molecule, all_orbitals_of(molecule)), params


def steps(problem, params, count=3):
    start = OrbitalStart(problem.orbital_space.integrals, None)
    first = Step(1, LBFGS, initial_state(LBFGS, params, None), orbitals=start)
    return [first, *(Step(step, LBFGS) for step in range(2, count + 1))]


def bits_of(outcome):
    return codec.content_hash(
        codec.encode((outcome.energy, outcome.gradient_norm, outcome.orbitals))
    )


def trained(plan, ranks, requests, **options):
    return [reports[0].outcome for reports in run_ranks(plan, ranks, requests, **options)]


@pytest.mark.parametrize("shape", [(1, 1, 1), (5, 3, 17), (7, 0, 4), (130, 200, 333)])
def test_a_product_is_right_and_the_same_on_any_number_of_threads(shape):
    random = np.random.default_rng(0)
    left, right = random.random(shape[:2]), random.random(shape[1:])
    product = contracted(Team(1), left, right)
    assert_allclose(product, left @ right, rtol=0, atol=1e-12)
    assert product.tobytes() == contracted(Team(3), left, right).tobytes()


@pytest.mark.parametrize("symmetric", [False, True])
def test_the_derivatives_are_those_of_the_energy(symmetric):
    space, random = relaxing(symmetric)[1].orbital_space, np.random.default_rng(1)
    source = transformation.Transformation(space.integrals, space.relaxation, Team(1))
    one, two = random.random((7,) * 2), random.random((7,) * 4)
    two = two + two.transpose(1, 0, 3, 2)
    densities = Densities(one + one.T, two + two.transpose(2, 3, 0, 1))
    is_allowed = np.equal.outer(*[space.relaxation.irreps] * 2)
    first, turn = ((x - x.T) * is_allowed for x in random.random((2, 15, 15)))
    at = source.at(expm(first / 4) * is_allowed)
    hessian = Hessian(source, at, slopes := Slopes(source, at, densities))
    low, middle, high = (
        densities.energy(source.at(at.rotation @ expm(t * turn)).active) for t in (-1e-4, 0, 1e-4)
    )
    assert_allclose(np.sum(slopes.gradient * turn) / 2, (high - low) / 2e-4, rtol=0, atol=1e-5)
    curvature = (high - 2 * middle + low) / 1e-8
    assert_allclose(np.sum(hessian.times(turn) * turn) / 2, curvature, rtol=0, atol=1e-4)
    for p, q in np.argwhere(np.tril(is_allowed, -1)):
        unit = np.zeros((15, 15))
        unit[p, q], unit[q, p] = 1, -1
        assert_allclose(hessian.diagonal[p, q], hessian.times(unit)[p, q], rtol=0, atol=1e-11)


@pytest.mark.parametrize(
    ("model", "storage", "planned", "kind"),
    [
        ((True, 0.25), "irrep", 4, "OppositeSpinPass"),
        ((True, 0.0), "sector", 1, "PairPass"),
        ((False, 0.25), "sector", 1, "PairPass"),
        ((False, 0.0, 12, (6, 4)), "sector", 1, "RotatedPass"),
        ((False, 0.0, 12, (5, 5)), "sector", 2, "RotatedPass"),
    ],
)
def test_a_step_uses_its_new_orbitals_with_the_same_bits_anywhere(model, storage, planned, kind):
    _, problem, params = relaxing(*model)
    plan, requests = make_plan(problem, planned, storage=storage), steps(problem, params)
    assert kind in {type(stored).__name__ for stored in plan.phases["hamiltonian"].passes}
    alone, shared = trained(plan, 1, requests), trained(plan, 3, requests, threads=2)
    assert list(map(bits_of, alone)) == list(map(bits_of, shared))
    before, after = (
        outcome_of(make_plan(fixed, 1, storage=storage), 1, Evaluate(params, gradient=True))
        for fixed in (in_orbitals(problem, None), in_orbitals(problem, alone[0].orbitals))
    )
    assert after.energy < before.energy - 0.01 and alone[0].orbitals.gradient_norm < 1e-4
    found, wanted = ([own.energy, own.gradient_norm] for own in (alone[0], after))
    assert_allclose(found, wanted, rtol=0, atol=1e-10)


def usual_bits():
    _, problem, params = relaxing()
    return bits_of(trained(make_plan(problem, 1, storage="irrep"), 1, steps(problem, params))[-1])


def test_another_instruction_set_gives_the_same_bits():
    assert output_with_avx2("tests.rank.test_relaxation") == [usual_bits()]


def test_new_ranks_go_on_from_any_step_and_a_rejected_trial_leaves_no_trace():
    _, problem, params = relaxing()
    plan, requests = make_plan(problem, 1, storage="irrep"), steps(problem, params / 100, 4)
    too_flat = np.full(len(params), 1e-3)
    requests[0] = replace(requests[0], start=initial_state(LBFGS, params / 100, too_flat))
    reports = [by_rank[0] for by_rank in run_ranks(plan, 1, requests)]
    rejected = next(k for k, report in enumerate(reports) if not report.outcome.accepted)
    orbitals = reports[rejected].outcome.orbitals
    assert orbitals.checksum == reports[rejected - 1].outcome.orbitals.checksum
    start = OrbitalStart(problem.orbital_space.integrals, orbitals)
    again = replace(requests[rejected + 1], start=reports[rejected].optimizer, orbitals=start)
    assert bits_of(outcome_of(plan, 1, again)) == bits_of(reports[rejected + 1].outcome)


def test_steps_and_a_growth_can_move_at_every_pause_point(tmp_path):
    molecule, problem, params = relaxing()
    problem = with_pool(problem, build_pool("fermionic", molecule), None, LBFGS)
    plan, requests = make_plan(problem, 2, storage="irrep"), steps(problem, params, 2)
    (first,) = trained(plan, 1, requests[:1])
    growth = params, codec.encode(problem), np.zeros(0, np.int64), LBFGS, requests[0].start
    requests.append(Grow(*growth, orbitals=first.orbitals))
    program = Program(plan, place(plan, 2))

    def compare(mesh):
        wanted = [
            report.outcome for report in map(Worker(program, mesh, 1, tmp_path).handle, requests)
        ]
        relay = Relay(program, mesh, tmp_path)
        found = [report.outcome for report in map(relay.handle, requests)]
        assert codec.encode(found) == codec.encode(wanted) and relay.handovers > 6
        return found[-1] and found[-1].energy

    assert_allclose(run_on_mesh(compare, [1, 1])[0], first.energy, rtol=0, atol=1e-12)


def test_damage_to_the_transformed_integrals_is_detected(monkeypatch):
    def damage(_, values):
        values[0] += 1e-8

    monkeypatch.setattr(transformation, "memory_fault_point", damage)
    _, problem, params = relaxing()
    with pytest.raises(CorruptionError, match="transformed integrals"):
        trained(make_plan(problem, 1, storage="irrep"), 1, steps(problem, params))


if __name__ == "__main__":
    print(usual_bits())
