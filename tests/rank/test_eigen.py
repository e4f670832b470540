"""The eigensolvers on real ranks: right values, the same bits anywhere, and no unseen damage."""

from functools import cache
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import codec
from qshard.api.search_problem import Wanted, search_problem
from qshard.chemistry import fci, jordan_wigner
from qshard.chemistry.operators import spin_squared_operator
from qshard.chemistry.states import guesses
from qshard.compiler.sector.molecular import planner, rotated
from qshard.compiler.space_planner import planner_for
from qshard.errors import CorruptionError, InputError
from qshard.numerics.gf2 import Basis
from qshard.placement.dealing import split
from qshard.placement.placement import place
from qshard.rank.algebra.trips import VectorTrip
from qshard.rank.eigen.progress import SearchProgress
from qshard.rank.program import Program
from qshard.rank.worker import Worker
from tests.rank.test_take_over import Relay
from tests.support.meshes import run_on_mesh
from tests.support.molecules import random_molecule
from tests.support.operators import force_rotated_bases
from tests.support.searches import (
    OPERATIONS,
    application,
    begun_by,
    dense_matrix,
    random_operator,
    run_search,
    search_on,
    search_plan,
)


@pytest.fixture(autouse=True)
def poor_guesses(monkeypatch):
    """Guesses of the usual size would be exact in these small spaces."""
    monkeypatch.setattr(guesses, "SIZES", (12,))


@pytest.fixture(autouse=True, params=["earlier", "this"])
def release(request):
    with begun_by(request.param):
        yield


@cache
def molecule(orbitals=6, electrons=(3, 3), irreps=1):
    found = random_molecule(np.random.default_rng(3), orbitals, electrons)
    pairs = np.bitwise_xor.outer(*[np.arange(orbitals) % irreps] * 2)
    one, two = found.one_body * (pairs == 0) / 8, found.two_body * np.equal.outer(pairs, pairs)
    return replace(found, one_body=one, two_body=two)


def spectrum(system, spin=None):
    """By LAPACK, with one total spin or with any."""
    every, up = np.arange(1 << system.qubits), int("01" * system.orbitals, 2)
    counts = np.bitwise_count(every[:, None] & [up, up << 1])
    states = every[(counts == system.electrons).all(axis=1)]
    matrix = dense_matrix(jordan_wigner(system), states)
    if spin is not None:
        excess = spin_squared_operator(system.orbitals) - spin * (spin + 1)
        matrix += 100 * dense_matrix(excess, states)
    return np.linalg.eigvalsh(matrix.real)


def assert_energies(progress, wanted):
    found = [root.energy for root in progress.roots]
    np.testing.assert_allclose(found, wanted[: len(found)], rtol=0, atol=1e-8)


def with_search(plan, **changes):
    return replace(plan, search=replace(plan.search, **changes))


@pytest.mark.parametrize(("states", "vectors"), [(1, 2), (1, 4), (3, 12), (2, None)])
@pytest.mark.parametrize("letters", ["XZ", "XYZ", "Z"])
def test_an_operator_has_the_eigenvalues_of_its_matrix(letters, states, vectors):
    operator = random_operator(5, letters)
    *_, last = run_search(search_plan(operator, 1, states=states, vectors=vectors), 1)
    assert len(last.roots) == states
    assert_energies(last, np.linalg.eigvalsh(dense_matrix(operator)))


@pytest.mark.parametrize(("electrons", "spin"), [((3, 3), 0), ((3, 2), 0.5), ((4, 2), 1)])
@pytest.mark.parametrize(("states", "vectors"), [(1, 2), (1, 4), (4, None)])
def test_a_molecule_keeps_its_spin_in_all_its_irreps(electrons, spin, states, vectors):
    system = molecule(6, electrons, 4)
    *_, last = run_search(search_plan(system, 1, states=states, vectors=vectors), 1)
    assert_energies(last, spectrum(system, spin))
    squares = [root.spin_squared for root in last.roots]
    np.testing.assert_allclose(squares, [spin * (spin + 1)] * states, rtol=0, atol=1e-6)


def test_a_ring_has_each_degenerate_state_and_each_spin():
    ring = qshard.hubbard(5, electrons=(2, 1), periodic=True)
    wanted = spectrum(ring)
    assert wanted[1] - wanted[0] < 1e-12
    assert_energies(run_search(search_plan(ring, 1, states=5), 1)[-1], wanted)


@pytest.mark.parametrize("vectors", [2, 4, 7])
def test_the_lowest_state_is_found_though_perfect_guesses_lack_it(vectors, monkeypatch):
    monkeypatch.setattr(guesses, "SIZES", (400,))
    system = molecule(6, (3, 3), 2)
    others = [
        guess._replace(doubt=0.02) for guess in guesses.lowest_guesses(system, 1, "interleaved")[1:]
    ]
    monkeypatch.setattr("qshard.api.search_problem.lowest_guesses", lambda *_: others)
    *_, last = run_search(search_plan(system, 1, vectors=vectors), 1)
    assert_energies(last, spectrum(system, 0))


@pytest.mark.parametrize(("states", "vectors"), [(1, 2), (1, 4), (3, None)])
def test_a_small_space_starts_from_its_known_states(states, vectors, monkeypatch):
    monkeypatch.setattr(guesses, "SIZES", (400,))
    system = molecule(6, (3, 3), 4)
    *_, last = run_search(search_plan(system, 1, states=states, vectors=vectors), 1)
    assert last.applications == len(last.roots) == states
    assert_energies(last, spectrum(system, 0))


@pytest.mark.parametrize("vectors", [2, 4, 7])
def test_a_state_of_another_spin_raises_the_penalty(vectors):
    ring = qshard.hubbard(3, t=-1.0, electrons=(1, 1), periodic=True).with_target(1)
    assert spectrum(ring)[0] < spectrum(ring, 0)[0] - 0.1
    steps = run_search(with_search(search_plan(ring, 1, vectors=vectors), penalty_weight=0.0), 1)
    assert_energies(steps[-1], spectrum(ring, 0))
    assert not any(step.is_finished for step in steps[:-1])


@pytest.mark.parametrize("vectors", [2, 4, 7])
@pytest.mark.parametrize("field", [0.055, 0.09])
def test_two_states_that_nearly_coincide_are_told_apart(field, vectors):
    bonds = [(-1.0, f"Z{site} Z{(site + 1) % 6}") for site in range(6)]
    ring = qshard.PauliSum.from_terms([*bonds, *((field, f"X{site}") for site in range(6))])
    wanted = np.linalg.eigvalsh(dense_matrix(ring))
    assert 1e-8 < wanted[1] - wanted[0] < 1e-6
    *_, last = run_search(search_plan(ring, 1, vectors=vectors), 1)
    assert last.roots[0].energy == pytest.approx(wanted[0], abs=1e-10, rel=0)


def distant_atoms(hopping):
    energies, orbitals = np.linalg.eigh(-hopping * (np.eye(6, k=1) + np.eye(6, k=-1)))
    repulsion = 0.7 * np.einsum("ip,iq,ir,is->pqrs", *[orbitals] * 4)
    return qshard.Molecule.from_integrals(0.0, np.diag(energies), repulsion, (3, 3))


@pytest.mark.parametrize("is_large", [False, True])
def test_the_clients_full_ci_finds_crowded_and_hidden_states_too(is_large, monkeypatch):
    if is_large:
        monkeypatch.setattr(fci, "_QUICK_DETERMINANTS", 0)
        monkeypatch.setattr(fci, "_IN_MEMORY", 0)
        monkeypatch.setattr(fci, "_RESTART_DETERMINANTS", 64)
    chain = distant_atoms(1e-4)
    found = fci.target_energies(chain.with_target(1), 3)
    np.testing.assert_allclose(found, spectrum(chain, 0)[:3], rtol=0, atol=1e-10)
    bands = two_bands(6, 2, 3, 3, (2, 2))
    assert fci.exact_energy(bands) == pytest.approx(spectrum(bands)[0], abs=1e-10, rel=0)


@pytest.mark.parametrize(
    ("sites", "u", "periodic"), [(3, 4, True), (5, 4, True), (3, 1000, False), (4, 100, False)]
)
def test_the_clients_full_ci_finds_each_of_several_states(sites, u, periodic):
    """Rings have degenerate levels, and these chains have states above all their determinants."""
    lattice = qshard.hubbard(sites, u, electrons=(2, 1), periodic=periodic).with_target(2)
    wanted = spectrum(qshard.hubbard(sites, 1, 1 / u, (2, 1), periodic), 0.5)
    count = 8 if sites == 3 else 12
    found = fci.target_energies(lattice, count)
    np.testing.assert_allclose(found, u * wanted[:count], rtol=0, atol=1e-8)


@pytest.mark.parametrize(("states", "vectors"), [(1, 2), (1, 4), (3, None)])
def test_the_crowded_states_of_distant_atoms_are_told_apart(states, vectors):
    chain = distant_atoms(1e-3)
    wanted = spectrum(chain, 0)
    assert wanted[4] - wanted[0] < 2e-5
    *_, last = run_search(search_plan(chain, 1, states=states, vectors=vectors), 1)
    assert_energies(last, wanted)


def test_a_symmetry_beyond_those_that_get_guesses_is_searched(monkeypatch):
    """Pairs hop, so each set of open shells is a symmetry. Closed shells only look highest."""
    for module in "chemistry.states.guesses", "api.search_problem":
        monkeypatch.setattr(f"qshard.{module}.MOST_SYMMETRIES", 2)
    same, hops = np.eye(4), 1 - np.eye(4)
    two_body = np.einsum("pq,qr,rs->pqrs", same, same, same) / 2
    for places in "ps,qr", "pr,qs":
        two_body = two_body + np.einsum(f"pq,{places}->pqrs", hops, same, same) * -0.5
    one_body = np.diag([0.0, 0.01, 0.02, 0.03])
    system = qshard.Molecule.from_integrals(0.0, one_body, two_body, (1, 1))
    assert_energies(run_search(search_plan(system, 1), 1)[-1], spectrum(system, 0))


def two_bands(orbitals, low, height, pairing, electrons, attraction=0.0):
    """Pairs hop and electrons attract in the upper band. None moves between the bands."""
    same, is_upper = np.eye(orbitals), np.arange(orbitals) >= low
    hops = -pairing * np.outer(is_upper, is_upper) * (1 - same)
    two_body = 0.3 * np.einsum("pq,qr,rs->pqrs", same, same, same)
    for places in "ps,qr", "pr,qs":
        two_body = two_body + np.einsum(f"pq,{places}->pqrs", hops, same, same)
    two_body = two_body - attraction * np.einsum("pq,rs->pqrs", *[same * is_upper] * 2)
    mixing = 0.02 * np.random.default_rng(0).normal(size=same.shape)
    one_body = (mixing + mixing.T) * np.equal.outer(is_upper, is_upper) + same * is_upper * height
    return qshard.Molecule.from_integrals(0.0, one_body, two_body, electrons)


@pytest.mark.parametrize("vectors", [2, 4, 7])
def test_a_state_far_below_its_determinants_is_found(vectors):
    system = two_bands(6, 2, 30, 30, (2, 2))
    *_, last = run_search(search_plan(system, 1, vectors=vectors), 1)
    assert_energies(last, spectrum(system, 0))


def test_a_large_space_keeps_a_symmetry_whose_guesses_lie_high():
    """The lowest state has all nine electrons in the upper band, and the lowest guess none."""
    space = search_problem(two_bands(16, 5, 2, 0, (5, 4), attraction=0.5), Wanted()).space
    upper = ((1 << 9) - 1) << 10
    assert upper ^ space.reference in Basis(space.flips)


def test_more_states_than_have_the_spin_are_refused(monkeypatch):
    monkeypatch.setattr("qshard.api.wanted.require_states", lambda *_: None)
    with pytest.raises(InputError, match="the space has only 3 states"):
        run_search(search_plan(qshard.hubbard(2).with_target(1), 1, states=4), 1)


@cache
def planned(name, vectors, orbitals=7):
    system = {
        "complex": random_operator(9, "XYZ"),
        "lattice": qshard.heisenberg(12),
        "irrep": molecule(8, (4, 3), 2).with_occupation(range(4), range(3)),
    }.get(name) or molecule(orbitals)
    storage = {"irrep": "irrep", "rotated vector": "full"}.get(name, "auto")
    problem = search_problem(system, Wanted(storage=storage, vectors=vectors))
    own = planner_for(problem, None, gradient=False, storage="auto")
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_bases(patch)
        if name == "rotated sector":
            patch.setattr(rotated, "_FEWEST_STATES", 0)
            patch.setattr(rotated, "_FEWEST_LOCAL_ORBITALS", 4)
            patch.setattr(rotated.RotatedRowTour, "nanoseconds", lambda _: -np.inf)
            patch.setattr(rotated.RotatedRowTour, "_saving", lambda *_: 1.0)
            patch.setattr(planner, "_UNSEARCHED_NS", 0)
        shape = own.shapes(4)[0]
        plan = own._make_plan(split(shape, 2, 2 * (name == "irrep")) if shape.sector else shape)
    assert plan.phases["hamiltonian"].turns_psi == name.startswith("rotated")
    return with_search(plan, penalty_weight=0.5 * ("penalty" in plan.phases))


STORAGES = "complex", "lattice", "irrep", "rotated sector", "rotated vector"


@pytest.mark.parametrize("vectors", [2, 8])
@pytest.mark.parametrize("name", STORAGES)
def test_a_plan_has_the_same_bits_on_any_ranks_and_threads(name, vectors):
    plan = planned(name, vectors)
    wanted = codec.encode(run_search(plan, 1, steps=5, threads=3))
    assert codec.encode(run_search(plan, 3, steps=5)) == wanted
    assert codec.encode(run_search(plan, 4, steps=5, machines=[2, 2])) == wanted


def test_a_rehearsal_that_borrows_in_several_rounds_is_alike_on_any_threads(monkeypatch):
    plan = planned("rotated sector", 2, orbitals=9)
    monkeypatch.setattr("qshard.placement.streaming.ROUND_DOUBLES", 1)
    program = Program(plan, place(plan, 2))

    def rehearse(mesh):
        workers = [Worker(program, mesh, n, Path(), operations=OPERATIONS) for n in (1, 5)]
        hashes = {worker.rehearse(np.zeros(0)) for worker in workers}
        search_on(workers[-1], mesh, 1)
        return len(hashes)

    assert run_on_mesh(rehearse, [1, 1], threads=5) == [1, 1]


@pytest.mark.parametrize("name", STORAGES)
def test_a_rehearsal_applies_h_and_depends_on_nothing_that_the_rank_did_before(name):
    plan = planned(name, 2)
    program = Program(plan, place(plan, 3))

    def rehearse(mesh):
        fresh, used = (Worker(program, mesh, n, Path(), operations=OPERATIONS) for n in (1, 2))
        first = fresh.rehearse(np.zeros(0))
        search_on(used, mesh, 2)
        second = used.rehearse(np.zeros(0))
        sweep = program.sweeps["hamiltonian"]

        def wrong_run(work, *arguments, sound=sweep.run):
            sound(work, *arguments)
            work.lam[:] *= 1 + 2**-50

        object.__setattr__(sweep, "run", wrong_run)
        return first == second != used.rehearse(np.zeros(0))

    assert all(run_on_mesh(rehearse, [2, 1], threads=2))


@pytest.mark.parametrize("name", ["rotated sector", "rotated vector"])
def test_passes_that_turn_psi_add_to_what_lam_holds(name):
    plain = with_search(search_plan(molecule(7), 1, vectors=2), penalty_weight=0.5)
    found, wanted = (run_search(plan, 1, steps=6)[-1] for plan in (planned(name, 2), plain))
    assert found.estimate.energy == pytest.approx(wanted.estimate.energy, abs=1e-10, rel=0)


@pytest.mark.parametrize(
    ("name", "vectors"), [("complex", 8), ("irrep", 4), ("rotated sector", 2), ("lattice", 2)]
)
def test_a_search_that_moves_at_every_pause_point_has_the_same_bits(name, vectors):
    loose = 1.0 if name == "complex" else 0.3 if name == "lattice" else 0.1
    plan = planned(name, vectors)
    plan = with_search(plan, tolerances=(loose, loose))
    program = Program(plan, place(plan, 2))

    def compare(mesh):
        wanted = search_on(Worker(program, mesh, 1, Path(), operations=OPERATIONS), mesh)
        relay = Relay(program, mesh, Path(), OPERATIONS["exact"], "exact")
        assert codec.encode(search_on(relay, mesh)) == codec.encode(wanted)
        return relay.handovers >= 2 * len(wanted) > 2

    assert all(run_on_mesh(compare, [1, 1]))


@pytest.mark.parametrize(("name", "vectors"), [("rotated sector", 2), ("irrep", 4), ("complex", 8)])
def test_damage_to_any_vector_at_any_moment_is_detected_or_harmless(name, vectors, monkeypatch):
    plan = planned(name, vectors)
    program = Program(plan, place(plan, 1))

    def strike_everywhere(mesh):
        worker = Worker(program, mesh, 1, Path(), operations=OPERATIONS)
        before = search_on(worker, mesh, 3)[-1]
        kept, countdown = [vector.copy() for vector in worker.vectors], [-1, 0]

        def struck(function):
            def wrapped(*arguments):
                countdown[0] -= 1
                if countdown[0] == -1:
                    vector = worker.vectors[countdown[1]]
                    vector[np.argmax(abs(vector))] += 1e-8
                return function(*arguments)

            return wrapped

        def next_progress(moment, slot):
            countdown[:], worker._operands = (moment, slot), []
            for vector, values in zip(worker.vectors, kept, strict=True):
                vector[:] = values
            data = worker.handle(application(before)).outcome.data
            moments, countdown[0] = moment - countdown[0], -1
            return moments, worker.handle(application(codec.decode(data, SearchProgress))).outcome

        monkeypatch.setattr(VectorTrip, "run", struck(VectorTrip.run))
        executor = worker._state.executor
        monkeypatch.setattr(executor, "_carry_out", struck(executor._carry_out))
        (moments, clean), detected = next_progress(-1, 0), 0
        for moment, slot in np.ndindex(moments, vectors):
            try:
                assert next_progress(moment, slot)[1].data == clean.data, (moment, slot)
            except CorruptionError:
                detected += 1
        return detected > moments * vectors // 2

    assert run_on_mesh(strike_everywhere, [1]) == [True]
