"""Half storage agrees with PySCF on real molecules, with and without a point group."""

from itertools import combinations, product

import pytest

import qshard
from tests.compat.runs import newest_entry
from tests.compat.specification import array, sector_doubles
from tests.oracle.molecular_problems import molecular_problem
from tests.oracle.test_point_groups import check_analysis, check_gradient, inputs_of, shard_files
from tests.oracle.test_sectors import assert_close


def coupled_cluster(seed, name, orbitals, has_group=True, symmetric=True):
    """Keep a seeded circuit's doubles of even level, and end it with singles. Some angles are 0."""
    problem = molecular_problem(seed, name, orbitals, real=True, symmetric=symmetric)

    def level(modes):
        return sum(orbital in problem.occupied[spin] for orbital, spin in modes)

    gates = [gate for gate in problem.gates if len(gate[1]) == 4 and level(gate[1]) % 2 == 0]
    for spin, (p, q) in product(range(2), combinations(range(orbitals), 2)):
        if problem.labels[p] == problem.labels[q] or (not has_group and problem.dice.odds(0.4)):
            gates.append(("fermionic_single", [(p, spin), (q, spin)]))
    problem.gates, problem.params = gates, problem.dice.rng.normal(size=len(gates))
    problem.params[::5] = 0.0
    return problem


@pytest.mark.parametrize("has_group", [True, False], ids=["D2h", "no group"])
@pytest.mark.parametrize("ranks", [1, 3, 16, pytest.param(31, marks=pytest.mark.slow)])
def test_the_energy_and_gradient_are_pyscf_s(ranks, has_group, cluster, tmp_path):
    problem = coupled_cluster(ranks, "benzene", 10, has_group)
    inputs = inputs_of(problem, tmp_path)
    found = check_gradient(problem, inputs, ranks=ranks, threads=1, storage="half", cluster=cluster)
    assert found.active_ranks == ranks


@pytest.mark.parametrize(("ranks", "symmetric"), [(1, True), (3, False)])
def test_an_analysis_is_of_the_whole_circuit(ranks, symmetric, cluster, tmp_path):
    problem = coupled_cluster(ranks, "butadiene", 8, symmetric=symmetric)
    inputs = inputs_of(problem, tmp_path)
    check_analysis(problem, inputs, ranks=ranks, storage="half", cluster=cluster)


def test_a_run_saves_and_repairs_the_whole_circuit_s_state(cluster, tmp_path):
    problem, run = coupled_cluster(0, "butadiene", 8), tmp_path / "run"
    options = {"spin_order": problem.spin_order, "storage": "half", "cluster": cluster}
    qshard.train(*inputs_of(problem, tmp_path), run=run, steps=3, save_state=2, ranks=3, **options)

    def assert_whole_state_is_saved():
        saved, (indices, signs) = newest_entry(run)["saved"], problem.basis_states()
        stored = sector_doubles(sorted(shard_files(run)), saved["state"])
        assert saved["step"] == 3 and not qshard.verify(run).problems
        assert_close(signs * stored[indices], problem.state(array(saved["params"])), "saved state")

    assert qshard.status(run).manifest["half_storage"]
    assert_whole_state_is_saved()
    shard_files(run)[0].unlink()
    assert qshard.verify(run, repair=True).repaired
    assert_whole_state_is_saved()
    with pytest.raises(qshard.InputError, match="planned with --storage half"):
        qshard.resume(run, steps=4, storage="irrep", cluster=cluster)


def test_a_simulation_that_was_given_half_storage_resumes(cluster, tmp_path):
    circuit, _, params = inputs_of(coupled_cluster(0, "butadiene", 8), tmp_path)
    options = {"run": tmp_path / "run", "largest": 3, "storage": "half", "cluster": cluster}
    first, again = (qshard.simulate(circuit, params, **options) for _ in range(2))
    assert first.amplitudes == again.amplitudes
