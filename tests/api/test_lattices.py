import numpy as np
import pytest

import qshard
from qshard import chemistry
from qshard.api.sources import load_system
from qshard.formats.lattices import parse_lattice


def test_known_exact_energies():
    assert chemistry.exact_energy(qshard.hubbard(2, u=4)) == pytest.approx(2 - np.sqrt(8))
    free = qshard.hubbard((3, 2), u=0, t=2, electrons=(1, 0))
    assert chemistry.exact_energy(free) == pytest.approx(-2 * (1 + np.sqrt(2)))
    assert qshard.heisenberg(4, periodic=True).exact_energy() == pytest.approx(-2)
    assert qshard.heisenberg((4, 4), periodic=True).exact_energy() == pytest.approx(
        -11.228483, abs=1e-6
    )
    assert len(qshard.heisenberg((2, 3, 2)).bonds) == 20


@pytest.mark.parametrize(
    "text",
    [
        "heisenberg 3x3 delta=0.5",
        "heisenberg 8 j=-1 down=2 periodic",
        "heisenberg 7 down=5",
        "heisenberg 3x3 j2=0.7",
    ],
)
def test_the_reference_of_a_spin_lattice(text, cluster):
    lattice = parse_lattice(text)
    found = qshard.evaluate(qshard.build_ansatz("adapt", lattice).circuit, lattice, cluster=cluster)
    assert found.energy == pytest.approx(lattice.reference_energy)


@pytest.mark.parametrize("electrons", [(3, 3), (4, 1)])
def test_hva_starts_from_the_ground_state_of_the_hopping(electrons, cluster):
    free = qshard.hubbard((3, 2), u=0, electrons=electrons)
    ansatz = qshard.build_ansatz("hva", free, layers=1)
    params = ansatz.params * [name.startswith("start") for name in ansatz.circuit.parameters]
    found = qshard.evaluate(ansatz.circuit, free, params, cluster=cluster)
    assert found.energy == pytest.approx(chemistry.exact_energy(free), abs=1e-5)


@pytest.mark.parametrize(
    ("text", "ansatz", "error"),
    [
        ("hubbard 3x2 u=4", None, 0.02),
        ("hubbard 3x2 u=4", "adapt", 2e-3),
        ("heisenberg 5x2", "adapt", 2e-3),
        ("heisenberg 4x2", None, 2e-3),
        ("heisenberg 3x3 delta=0.5", "adapt", 2e-3),
        ("heisenberg 3x2 j2=0.6", None, 2e-3),
        ("heisenberg bonds=0-1,0-2,0-3", None, 2e-3),  # Its lowest state is a triplet.
        ("hubbard bonds=0-1,1-2,0-2:-0.5,2-3", "adapt", 2e-3),
    ],
)
def test_solve(text, ansatz, error, cluster, tmp_path):
    options = {"run": tmp_path / "run", "ansatz": ansatz, "cluster": cluster, "ranks": 2}
    found = qshard.solve(text, **options)
    print(text, ansatz, found.error, found.status.step, len(found.status.params))
    assert -1e-9 < found.error < error
    assert (found.analysis.sector is None) == text.startswith("heisenberg")
    assert qshard.solve(text, **options).energy == found.energy
    page = qshard.write_report(options["run"], tmp_path / "page.html").read_text()
    assert "above full CI" in page and "mHa" not in page


@pytest.mark.parametrize(
    "text",
    [
        "hubbard",
        "hubbard 3y2",
        "hubbard 4 j=1",
        "hubbard 4 electrons=3",
        "heisenberg 1",
        "heisenberg 4 down=5",
        "hubbard 8x8",
        "hubbard 8x4",
        "hubbard 4 j2=1",
        "heisenberg 4 j2=nan",
        "heisenberg 4 j=1 j=2",
        "heisenberg bonds=0-1,1-0",
        "heisenberg bonds=0-0",
        "heisenberg bonds=1-2,2-3",
        "heisenberg bonds=0-62",
        "heisenberg 2 bonds=0-1,1-2",
        "heisenberg 2x2 bonds=0-1",
        "heisenberg bonds=0-1 periodic",
        "heisenberg bonds=0-1 j2=1",
        "heisenberg bonds=missing.csv",
    ],
)
def test_bad_lattices_are_refused(text):
    with pytest.raises(qshard.InputError):
        parse_lattice(text)


def test_a_lattice_of_spins_names_the_option_that_it_does_not_take():
    with pytest.raises(qshard.InputError, match=r"takes no --active-space.*down=N"):
        load_system("heisenberg 8", basis=None, active_space=(2, 2))
