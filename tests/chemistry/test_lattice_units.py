"""A lattice has the same solution in any unit of its couplings."""

from unittest.mock import Mock

import pytest

import qshard
from qshard import chemistry
from qshard.api.notes import ChemistryNotes
from qshard.api.wanted import resolve
from qshard.api.yardsticks import PendingYardstick


@pytest.mark.parametrize("unit", [1e-21, 1e-7, 1e-3, 1e4, 1e8])
def test_exact_energies_scale_with_the_couplings(unit):
    def energies(unit):
        lattices = (qshard.hubbard(sites, 4 * unit, unit) for sites in (4, 9))
        return [qshard.heisenberg(10, unit).exact_energy(), *map(chemistry.exact_energy, lattices)]

    assert [each / unit for each in energies(unit)] == pytest.approx(energies(1), abs=1e-9, rel=0)


@pytest.mark.parametrize(("u", "t"), [(1, 1e-9), (1e4, 1), (1e9, 1e5), (1e-9, 0)])
def test_couplings_of_very_different_sizes(u, t):
    found = chemistry.exact_energy(qshard.hubbard(2, u, t))
    assert found == pytest.approx(-8 * t * t / (u + (u * u + 16 * t * t) ** 0.5), abs=1e-12 * u)


@pytest.mark.parametrize("unit", [1, 1e-7])
def test_a_poor_state_has_not_converged_in_any_unit(unit, tmp_path):
    lattice, ansatz = qshard.heisenberg((3, 2), unit), {"name": "hva", "layers": 1}
    found = qshard.solve(lattice, run=tmp_path / "run", ansatz=ansatz, threads=1)
    assert found.status.converged and found.error > 0.01 * unit and not found.converged


def test_a_rough_exact_energy_that_an_earlier_release_stored_is_replaced():
    lattice, stored = qshard.heisenberg(4, 1e-7), ChemistryNotes(exact_energy=-1.152e-7)
    found = (
        PendingYardstick(Mock(), None, stored.with_remarks([]), resolve(lattice), None)
        .result(None)
        .exact_energy
    )
    assert found == pytest.approx(-1e-7 * (3 + 12**0.5) / 4, rel=1e-9, abs=0)
