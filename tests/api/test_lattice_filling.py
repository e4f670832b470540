"""A lattice's number of spins down is part of the problem, though not of its Hamiltonian."""

import pytest

import qshard


@pytest.mark.parametrize("ansatz", ["hva", "adapt"])
def test_a_run_is_refused_for_another_filling_and_resumed_for_its_own(ansatz, cluster, tmp_path):
    asked = {"run": tmp_path / "run", "ansatz": ansatz, "cluster": cluster}
    first = qshard.solve("heisenberg 4 down=3", **asked)
    assert qshard.solve("heisenberg 4 down=3", **asked).energy == first.energy
    for down in 1, 2:
        with pytest.raises(qshard.InputError, match="another molecule, state"):
            qshard.solve(f"heisenberg 4 down={down}", **asked)


def test_a_sweep_gives_no_point_the_run_of_another_filling(cluster, tmp_path):
    def row(down):
        lattice = qshard.heisenberg(4, delta=0, down=down)
        return qshard.sweep([lattice], run=tmp_path / "sweep", cluster=cluster)[0]

    assert row(2).converged and "another molecule, state" in row(1).message


@pytest.mark.parametrize("down", [1, 2])
def test_adapt_goes_on_only_from_a_circuit_of_its_filling(down, cluster, tmp_path, caplog):
    asked, lattice = {"ansatz": "adapt", "cluster": cluster}, qshard.heisenberg(4, down=down)
    qshard.solve("heisenberg 4 down=2", run=tmp_path / "first", **asked)
    found = qshard.solve(lattice, run=tmp_path / "second", warm_start=tmp_path / "first", **asked)
    assert found.energy == pytest.approx(lattice.exact_energy(), abs=1e-4)
    assert ("reference is used instead" in caplog.text) == (down == 1)


def test_a_start_of_another_filling_is_refused(cluster, tmp_path):
    asked = {"run": tmp_path / "run", "ansatz": "adapt", "cluster": cluster}
    with pytest.raises(qshard.InputError, match="2 spins down"):
        qshard.solve("heisenberg 4 down=0", determinants={0b0101: 1}, **asked)


def test_a_lattice_that_has_not_converged_gets_a_warning(cluster, tmp_path, caplog):
    ansatz = {"name": "hva", "layers": 1}
    found = qshard.solve("heisenberg 3x2", run=tmp_path / "run", ansatz=ansatz, cluster=cluster)
    assert found.status.converged and found.doubt in caplog.text
